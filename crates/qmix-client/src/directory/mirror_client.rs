//! The HTTP client for mirrors. It connects like the client for relays, so a proxy gets new
//! credentials for each connection.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper::body::{Body, Incoming};
use hyper::header::AUTHORIZATION;
use hyper::{Request, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioIo};
use percent_encoding::percent_decode_str;
use qmix_source_core::DownloadError;
use rustls::client::Resumption;
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout_at};
use tower::util::BoxCloneSyncService;
use url::Url;

use crate::config::RELAY_SCHEME;
use crate::connection::{ConnectOptions, ConnectionError, connect_socket};
use crate::tls::build_relay_config;

/// Limit on the time without progress of a direct download.
const DIRECT_STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Tor may have to build a circuit first.
const PROXY_STALL_TIMEOUT: Duration = Duration::from_secs(45);
pub(super) const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);

/// The roots that the system has stored, and Mozilla's, since Windows stores a root only after its
/// first use.
static ROOT_CERTIFICATES: LazyLock<Arc<RootCertStore>> = LazyLock::new(|| {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    roots.add_parsable_certificates(webpki_root_certs::TLS_SERVER_ROOT_CERTS.iter().cloned());
    Arc::new(roots)
});

type Connector = BoxCloneSyncService<Uri, TokioIo<TcpStream>, ConnectionError>;

/// A client for one server, without redirects, cookies or validators that could identify its user.
/// Proxy settings in the environment are ignored.
pub(crate) struct MirrorClient {
    client: Client<HttpsConnector<Connector>, Empty<Bytes>>,
    stall_timeout: Duration,
    /// The header for the credentials in the server's URL.
    authorization: Option<String>,
}

impl MirrorClient {
    pub fn new(url: &Url, proxy: Option<&str>) -> Self {
        let stall_timeout =
            if proxy.is_some() { PROXY_STALL_TIMEOUT } else { DIRECT_STALL_TIMEOUT };
        let (host, port) = (url.host_str(), url.port_or_known_default());
        let address = format!("{}:{}", host.unwrap_or_default(), port.unwrap_or_default());
        let proxy = proxy.map(str::to_owned);
        let connect = move |_: Uri| {
            let (address, proxy) = (address.clone(), proxy.clone());
            async move {
                let options = ConnectOptions::default();
                connect_socket(&address, proxy.as_deref(), options).await.map(TokioIo::new)
            }
        };
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(build_tls_config(url))
            .https_or_http()
            .enable_http1()
            .wrap_connector(Connector::new(tower::service_fn(connect)));
        let authorization = url.authority().rsplit_once('@').map(|_| {
            let credentials = format!("{}:{}", url.username(), url.password().unwrap_or_default());
            format!(
                "Basic {}",
                BASE64_STANDARD.encode(Vec::from_iter(percent_decode_str(&credentials)))
            )
        });
        Self {
            client: Client::builder(TokioExecutor::new()).build(connector),
            stall_timeout,
            authorization,
        }
    }

    /// Requests `url` from the client's server. Passes the body to `append_chunk` until it ends, or
    /// until that returns `false`. Each chunk comes with the number of bytes after it, if the server
    /// has announced a length. Returns whether the body has ended.
    pub async fn download_file(
        &self,
        url: &str,
        mut append_chunk: impl FnMut(&[u8], Option<u64>) -> bool,
    ) -> Result<bool, DownloadError> {
        let deadline = Instant::now() + DOWNLOAD_TIMEOUT;
        let mut request = Request::get(url);
        if let Some(authorization) = &self.authorization {
            request = request.header(AUTHORIZATION, authorization);
        }
        let request = request.body(Empty::new()).map_err(describe_error)?;
        let response = self.wait_for_progress(deadline, self.client.request(request)).await?;
        let response = response.map_err(describe_error)?;
        let status = response.status();
        if status.is_redirection() {
            // The mirror could send each client to a host of its choice, with an identifying URL.
            return Err(DownloadError::Missing(format!(
                "status {status}: redirects are not followed; configure the final URL"
            )));
        } else if !status.is_success() {
            return Err(DownloadError::Missing(format!("status {status}")));
        }
        let mut body: Incoming = response.into_body();
        while let Some(frame) = self.wait_for_progress(deadline, body.frame()).await? {
            let chunk = frame.map_err(describe_error)?.into_data().unwrap_or_default();
            if !append_chunk(&chunk, body.size_hint().exact()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn wait_for_progress<T>(
        &self,
        deadline: Instant,
        step: impl Future<Output = T>,
    ) -> Result<T, DownloadError> {
        let result = timeout_at(deadline.min(Instant::now() + self.stall_timeout), step).await;
        result.map_err(build_timeout_error)
    }
}

pub(super) fn build_timeout_error(_: Elapsed) -> DownloadError {
    DownloadError::Failed("the download timed out".into())
}

fn build_tls_config(url: &Url) -> ClientConfig {
    let roots = match url.scheme() {
        // A relay's certificate is self-signed. The authorities' signatures authenticate the file.
        RELAY_SCHEME => return build_relay_config(None),
        "https" => ROOT_CERTIFICATES.clone(),
        _ => Arc::new(RootCertStore::empty()),
    };
    // The verifier of rustls performs no I/O. Those of Windows and macOS fetch the OCSP, CRL and
    // issuer URLs in a certificate, and not through the proxy.
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    config
}

/// Joins the messages of `error` and of all its sources.
fn describe_error(error: impl std::error::Error) -> DownloadError {
    let error: &dyn std::error::Error = &error;
    let chain = std::iter::successors(Some(error), |error| error.source());
    DownloadError::Failed(chain.map(ToString::to_string).collect::<Vec<_>>().join(": "))
}

#[cfg(test)]
mod tests {
    use fast_socks5::server::Socks5ServerProtocol;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn concurrent_connections_have_different_proxy_credentials() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, proxy) = ("http://mirror.invalid/", listener.local_addr().unwrap().to_string());
        let client = MirrorClient::new(&url.parse().unwrap(), Some(&proxy));
        let read_username = async || {
            let stream = listener.accept().await.unwrap().0;
            let accept_user = |username, _| Some(username);
            Socks5ServerProtocol::accept_password_auth(stream, accept_user).await.unwrap().1
        };
        let download = || client.download_file(url, |_, _| true);
        let (_, _, first, second) =
            tokio::join!(download(), download(), read_username(), read_username());
        assert_ne!(first, second);
    }
}
