//! One download of the directory from a web server or a relay.

use std::sync::LazyLock;
use std::time::Duration;

use qmix_protocol::directory::{Directory, DirectoryError, MAX_DIRECTORY_BYTES, SignedDirectory};
use reqwest::redirect::Policy;
use reqwest::{Certificate, Proxy, Url};
use rustls::RootCertStore;

use super::RELAY_FILE_PATH;
use crate::config::RELAY_SCHEME;

/// Limit on the time without progress of a direct download.
const DIRECT_STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Tor may have to build a circuit first.
const PROXY_STALL_TIMEOUT: Duration = Duration::from_secs(45);
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);

/// The roots that the system has stored, and Mozilla's, since Windows stores a root only after its
/// first use.
static ROOT_CERTIFICATES: LazyLock<Vec<Certificate>> = LazyLock::new(|| {
    let mut roots = rustls_native_certs::load_native_certs().certs;
    // One root that rustls cannot parse would fail every download.
    roots.retain(|root| RootCertStore::empty().add(root.clone()).is_ok());
    let roots = roots.iter().chain(webpki_root_certs::TLS_SERVER_ROOT_CERTS);
    roots.flat_map(|root| Certificate::from_der(root)).collect()
});

/// Returns a client for the server of `url`, without cookies or validators that could identify its
/// user. Proxy settings in the environment are ignored.
pub(crate) fn build_client(url: &Url, proxy: Option<&str>) -> Result<reqwest::Client, String> {
    let stall_timeout = if proxy.is_some() { PROXY_STALL_TIMEOUT } else { DIRECT_STALL_TIMEOUT };
    let roots = if url.scheme() == "https" { ROOT_CERTIFICATES.clone() } else { Vec::new() };
    let mut builder = reqwest::Client::builder()
        // This selects the verifier of rustls, which performs no I/O. Those of Windows and macOS
        // fetch the OCSP, CRL and issuer URLs in a certificate, and not through `proxy`.
        .tls_certs_only(roots)
        .no_proxy()
        .redirect(Policy::none())
        .connect_timeout(stall_timeout)
        .read_timeout(stall_timeout)
        .timeout(DOWNLOAD_TIMEOUT);
    if let Some(proxy) = proxy {
        // Tor builds a separate circuit for new credentials.
        let username: u128 = rand::random();
        let address = proxy.trim_start_matches("socks5h://");
        let proxy = Proxy::all(format!("socks5h://{username:x}:qmix@{address}"));
        builder = builder.proxy(proxy.map_err(describe_error)?);
    }
    // A relay's certificate is self-signed. The authorities' signatures authenticate the file.
    builder
        .tls_danger_accept_invalid_certs(url.scheme() == RELAY_SCHEME)
        .build()
        .map_err(describe_error)
}

/// Downloads `url` on a new connection. Stops and returns `None` as soon as the file shows the
/// version of `known`, which spares the mirror most of each poll.
pub(super) async fn download_file(
    url: &Url,
    proxy: Option<&str>,
    known: Option<&Directory>,
) -> Result<Option<Vec<u8>>, String> {
    let target = match url.scheme() {
        RELAY_SCHEME => format!("https://{}{RELAY_FILE_PATH}", url.authority()),
        _ => url.to_string(),
    };
    let request = build_client(url, proxy)?.get(target);
    let response = request.send().await.and_then(reqwest::Response::error_for_status);
    let mut response = response.map_err(describe_error)?;
    if response.status().is_redirection() {
        // The mirror could send each client to a host of its choice, with an identifying URL.
        let status = response.status();
        return Err(format!(
            "status {status}: redirects are not followed; configure the final URL"
        ));
    }
    let mut bytes = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(describe_error)? {
        if bytes.len() + chunk.len() > MAX_DIRECTORY_BYTES {
            return Err(DirectoryError::TooLarge.to_string());
        }
        bytes.extend_from_slice(&chunk);
        let version = SignedDirectory::peek_version(&bytes);
        if known.is_some_and(|known| version == Some((known.network, known.version))) {
            return Ok(None);
        }
    }
    Ok(Some(bytes))
}

/// Returns the messages of `error` and of all its sources.
fn describe_error(error: reqwest::Error) -> String {
    let error: &dyn std::error::Error = &error.without_url();
    let chain = std::iter::successors(Some(error), |error| error.source());
    chain.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}
