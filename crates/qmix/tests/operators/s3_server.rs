//! An S3 server on loopback that checks signatures and stores objects as files.

use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use s3s::S3Result;
use s3s::auth::SimpleAuth;
use s3s::host::{S3Host, VirtualHost};
use s3s::service::S3ServiceBuilder;
use tokio::runtime::Runtime;

const ACCESS_KEY: &str = "test-access-key";
/// Below it, a host name selects the bucket. Clients reach it with the server as their proxy.
pub const DOMAIN: &str = "s3.localhost";
const SECRET_KEY: &str = "test-secret-key";

#[derive(Default)]
pub struct Outage {
    /// Every request gets status 503.
    pub is_active: AtomicBool,
    /// The failed downloads of archived pages.
    pub download_count: AtomicUsize,
    /// Downloads of archived pages get status 500.
    pub are_pages_unreadable: AtomicBool,
    /// The buckets belong to separate accounts, so no client can list them.
    pub has_separate_accounts: AtomicBool,
    /// Uploads get a version, and a download of a version gets this status.
    pub version_status: Mutex<Option<StatusCode>>,
    /// Every request gets status 403 with this error code.
    pub refusal_code: Mutex<Option<&'static str>>,
}

struct Domain;

fn parse_bucket_name(host: &str) -> Option<&str> {
    host.strip_suffix(DOMAIN)?.strip_suffix('.')
}

impl S3Host for Domain {
    fn parse_host_header<'a>(&'a self, host: &'a str) -> S3Result<VirtualHost<'a>> {
        let virtual_host = VirtualHost::new(DOMAIN);
        Ok(parse_bucket_name(host).into_iter().fold(virtual_host, VirtualHost::with_bucket))
    }
}

pub struct S3Server {
    /// Each subdirectory is a bucket.
    pub directory: PathBuf,
    pub address: String,
    pub outage: Arc<Outage>,
    _runtime: Runtime,
}

impl S3Server {
    pub fn start(directory: PathBuf) -> Self {
        std::fs::create_dir(&directory).unwrap();
        let mut builder = S3ServiceBuilder::new(s3s_fs::FileSystem::new(&directory).unwrap());
        builder.set_auth(SimpleAuth::from_single(ACCESS_KEY, SECRET_KEY));
        builder.set_host(Domain);
        let (service, outage) = (builder.build(), Arc::<Outage>::default());
        let (state, root) = (outage.clone(), directory.clone());
        let serve_request = async move |request: Request| {
            let is_download = request.method() == "GET" && request.uri().path().ends_with(".pages");
            if state.is_active.load(SeqCst) {
                state.download_count.fetch_add(is_download.into(), SeqCst);
                return StatusCode::SERVICE_UNAVAILABLE.into_response();
            }
            if let Some(code) = *state.refusal_code.lock().unwrap() {
                let body = format!("<Error><Code>{code}</Code></Error>");
                return (StatusCode::FORBIDDEN, body).into_response();
            }
            if request.uri().path() == "/" && state.has_separate_accounts.load(SeqCst) {
                return StatusCode::FORBIDDEN.into_response();
            }
            if is_download && state.are_pages_unreadable.load(SeqCst) {
                return StatusCode::INTERNAL_SERVER_ERROR.into_response();
            }
            // Unlike S3, the library would create a missing bucket.
            let bucket_name = request.uri().host().and_then(parse_bucket_name);
            if !root.join(bucket_name.or(request.uri().path().split('/').nth(1)).unwrap()).exists()
            {
                let body = "<Error><Code>NoSuchBucket</Code></Error>";
                return (StatusCode::NOT_FOUND, body).into_response();
            }
            let version_status = *state.version_status.lock().unwrap();
            if request.uri().query().is_some_and(|query| query.contains("versionId")) {
                return (version_status.unwrap(), "content").into_response();
            }
            let has_version = request.method() == "PUT" && version_status.is_some();
            let mut response =
                service.call(request.map(s3s::Body::http_body_unsync)).await.unwrap();
            if has_version {
                response.headers_mut().insert("x-amz-version-id", 1.into());
            }
            response.map(axum::body::Body::new)
        };
        let runtime = Runtime::new().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        runtime.spawn(
            axum::serve(listener, axum::Router::new().fallback(serve_request)).into_future(),
        );
        Self { directory, address, outage, _runtime: runtime }
    }

    /// Gives `command` the endpoint and the credentials.
    pub fn configure_command(&self, mut command: Command) -> Command {
        let endpoint = format!("http://{}", self.address);
        command.envs([
            ("AWS_ENDPOINT", endpoint.as_str()),
            // A relay that looks for other credentials must still stay on this machine.
            ("AWS_METADATA_ENDPOINT", &endpoint),
            ("AWS_ALLOW_HTTP", "true"),
            ("AWS_ACCESS_KEY_ID", ACCESS_KEY),
            ("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
        ]);
        command
    }
}
