//! Pinned TLS and HTTP/1.1 to one relay, over any byte stream: a socket, or a browser's WebSocket.

pub mod tls;
#[cfg(target_arch = "wasm32")]
mod web_provider;

use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::SendRequest;
use hyper::{Method, Request, StatusCode, header};
use qmix_protocol::directory::RelayDescriptor;
use qmix_source_core::{HealthList, HealthQuery, TransportError, TransportErrorKind};
use rustls::{AlertDescription, CertificateError};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio_rustls::TlsConnector;
pub use tokio_rustls::client::TlsStream;

/// Upper bound on the body of an error response.
const MAX_ERROR_BYTES: usize = 4096;

pub type RequestSender = SendRequest<Full<Bytes>>;

#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error("cannot connect to {address}: {cause}")]
    Connect { address: String, cause: io::Error },
    #[error("cannot connect to {address} through the SOCKS5 proxy {proxy}: {cause}")]
    Proxy { address: String, proxy: String, cause: Box<dyn std::error::Error + Send + Sync> },
    #[error("the server at {address} does not have the identity key that the directory lists")]
    WrongIdentity { address: String },
    /// The answer to a health check. It is not authenticated.
    #[error("the server at {address} is overloaded")]
    Overloaded { address: String },
    #[error("the TLS handshake with {address} failed: {cause}")]
    Handshake { address: String, cause: io::Error },
    #[error("the HTTP request failed: {0}")]
    Http(Box<dyn std::error::Error + Send + Sync>),
    /// `message` is the relay's untrusted text, so it is displayed with escapes.
    #[error("the relay answered with HTTP status {status}: {message:?}")]
    Status { status: u16, message: String },
    #[error("the response body exceeds the limit of {max_bytes} bytes")]
    TooLarge { max_bytes: usize },
    #[error("the response body does not decode: {0}")]
    Decode(io::Error),
}

impl From<hyper::Error> for ConnectionError {
    fn from(error: hyper::Error) -> Self {
        Self::Http(error.into())
    }
}

impl From<ConnectionError> for TransportError {
    fn from(error: ConnectionError) -> Self {
        let kind = match error {
            ConnectionError::Overloaded { .. } => TransportErrorKind::Overloaded,
            ConnectionError::Status { status: 404, .. } => TransportErrorKind::NotFound,
            _ => TransportErrorKind::Other,
        };
        Self { kind, message: error.to_string() }
    }
}

/// Runs the TLS handshake, and requires the identity key of `relay`. With `health_query`, it asks
/// for the answers of [`receive_health_list`], or fails with [`ConnectionError::Overloaded`].
pub async fn start_tls<S: AsyncRead + AsyncWrite + Unpin>(
    stream: S,
    relay: &RelayDescriptor,
    health_query: Option<HealthQuery>,
) -> Result<TlsStream<S>, ConnectionError> {
    let mut config = tls::build_client_config(relay.identity.signing_key);
    config.alpn_protocols = health_query.map(|query| query.list_protocols()).unwrap_or_default();
    let handshake = TlsConnector::from(Arc::new(config)).connect(tls::get_server_name(), stream);
    handshake.await.map_err(|cause| classify_handshake_error(&relay.public_address, cause))
}

/// Returns the answers that follow the handshake, if `relay` has announced any.
pub async fn receive_health_list(
    stream: &mut TlsStream<impl AsyncRead + AsyncWrite + Unpin>,
    relay: &RelayDescriptor,
) -> Result<HealthList, ConnectionError> {
    let classify_error = |cause| classify_handshake_error(&relay.public_address, cause);
    match stream.get_ref().1.alpn_protocol() {
        Some(_) => HealthList::decode(&read_health_list(stream).await.map_err(classify_error)?)
            .map_err(ConnectionError::Decode),
        None => Ok(HealthList::default()),
    }
}

/// Sends a `POST` with `body`, or else a `GET`. Returns the body of a successful response, which has
/// at most `max_bytes`.
pub async fn send_request(
    sender: &mut RequestSender,
    path: &str,
    body: Option<Bytes>,
    max_bytes: usize,
) -> Result<Bytes, ConnectionError> {
    let method = if body.is_some() { Method::POST } else { Method::GET };
    let request = Request::builder().method(method).uri(path).header(header::HOST, "qmix");
    let request = request.body(Full::new(body.unwrap_or_default()));
    let request = request.map_err(|error| ConnectionError::Http(error.into()))?;
    sender.ready().await?;
    read_response(sender.send_request(request).await?, max_bytes).await
}

/// Decodes a Borsh-encoded response body.
pub fn decode_body<T: BorshDeserialize>(body: &[u8]) -> Result<T, ConnectionError> {
    borsh::from_slice(body).map_err(ConnectionError::Decode)
}

async fn read_health_list(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; stream.read_u16_le().await?.into()];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}

fn classify_handshake_error(address: &str, cause: io::Error) -> ConnectionError {
    let address = address.into();
    match cause.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(
            CertificateError::ApplicationVerificationFailure,
        )) => ConnectionError::WrongIdentity { address },
        Some(rustls::Error::AlertReceived(AlertDescription::AccessDenied)) => {
            ConnectionError::Overloaded { address }
        }
        _ => ConnectionError::Handshake { address, cause },
    }
}

fn build_status_error(status: StatusCode, body: &[u8]) -> ConnectionError {
    let message = String::from_utf8_lossy(body).into_owned();
    ConnectionError::Status { status: status.as_u16(), message }
}

/// Returns the body of a successful `response`, which has at most `max_bytes`.
pub async fn read_response(
    response: hyper::Response<hyper::body::Incoming>,
    max_bytes: usize,
) -> Result<Bytes, ConnectionError> {
    let status = response.status();
    if status.is_success() {
        return read_body(response.into_body(), max_bytes).await;
    }
    Err(build_status_error(status, &read_body(response.into_body(), MAX_ERROR_BYTES).await?))
}

async fn read_body(
    mut body: impl hyper::body::Body<Data = Bytes, Error = hyper::Error> + Unpin,
    max_bytes: usize,
) -> Result<Bytes, ConnectionError> {
    let mut bytes = Vec::new();
    // Frames are copied, since even a frame of one byte keeps a whole read buffer allocated.
    while let Some(frame) = body.frame().await {
        let data = frame?.into_data().unwrap_or_default();
        if bytes.len() + data.len() > max_bytes {
            return Err(ConnectionError::TooLarge { max_bytes });
        }
        bytes.extend_from_slice(&data);
    }
    Ok(bytes.into())
}

#[cfg(test)]
mod tests {
    use futures_util::{StreamExt, stream};
    use http_body_util::StreamBody;
    use hyper::body::Frame;

    use super::*;

    /// Each frame of a real connection keeps a read buffer of 8 KiB allocated.
    #[tokio::test]
    async fn body_retains_no_frame() {
        let read_buffer = Arc::<[u8]>::from([7]);
        let frames = stream::iter(0..100).map(|_| {
            assert_eq!(Arc::strong_count(&read_buffer), 1, "an earlier frame is retained");
            Ok(Frame::data(Bytes::from_owner(read_buffer.clone())))
        });
        assert_eq!(read_body(StreamBody::new(frames), 100).await.unwrap(), vec![7; 100]);
    }
}
