//! One HTTPS connection to one relay.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::{Method, Request, StatusCode, header};
use hyper_util::rt::TokioIo;
use qmix_protocol::CascadeId;
use qmix_protocol::api::Health;
use qmix_protocol::context::encode;
use qmix_protocol::directory::RelayDescriptor;
pub use qmix_source_core::{HealthList, format_health_path};
use rustls::{AlertDescription, CertificateError};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinHandle;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_socks::tcp::Socks5Stream;

use crate::coalescing::{CoalescingStream, delay_acknowledgements};
use crate::happy_eyeballs::connect_to_any;
use crate::tls;

/// Upper bound on the body of an error response.
const MAX_ERROR_BYTES: usize = 4096;
const RECEIVE_BUFFER_BYTES: u32 = 4 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error("cannot connect to {address}: {cause}")]
    Connect { address: String, cause: io::Error },
    #[error("cannot connect to {address} through the SOCKS5 proxy {proxy}: {cause}")]
    Proxy { address: String, proxy: String, cause: tokio_socks::Error },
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

/// An HTTP/1.1 connection over TLS that shares no state with any other. Dropping it closes it.
///
/// No method has a timeout: the caller wraps it in `tokio::time::timeout`. Open a new connection
/// after a cancelled call or any error other than [`ConnectionError::Status`].
#[derive(Debug)]
pub struct Connection {
    sender: SendRequest<Full<Bytes>>,
    task: JoinHandle<hyper::Result<()>>,
    pub(crate) health_list: HealthList,
}

impl Connection {
    /// Connects to the public address of `relay` and verifies its identity key.
    ///
    /// `proxy` is the `host:port` of a SOCKS5 proxy, optionally after `socks5h://`. The proxy
    /// resolves the relay's name, and receives new random credentials, for which Tor builds a
    /// separate circuit.
    pub async fn open(
        relay: &RelayDescriptor,
        proxy: Option<&str>,
    ) -> Result<Self, ConnectionError> {
        Self::open_with(relay, proxy, ConnectOptions::default()).await
    }

    /// Like [`Self::open`], and asks for the answers of [`Self::take_health`].
    pub async fn open_for_health_check(
        relay: &RelayDescriptor,
        proxy: Option<&str>,
    ) -> Result<Self, ConnectionError> {
        Self::open_with(
            relay,
            proxy,
            ConnectOptions { is_health_check: true, ..Default::default() },
        )
        .await
    }

    pub(crate) async fn open_with(
        relay: &RelayDescriptor,
        proxy: Option<&str>,
        options: ConnectOptions,
    ) -> Result<Self, ConnectionError> {
        let socket = connect_socket(&relay.public_address, proxy, options).await?;
        Self::from_socket(socket, relay, options).await
    }

    /// Like [`Self::open_with`], for a result of [`connect_socket`].
    pub(crate) async fn from_socket(
        socket: TcpStream,
        relay: &RelayDescriptor,
        options: ConnectOptions,
    ) -> Result<Self, ConnectionError> {
        let mut stream = start_tls(socket, relay, options).await?;
        let classify_error = |cause| classify_handshake_error(&relay.public_address, cause);
        let health_list = match stream.get_ref().1.alpn_protocol() {
            Some(_) => decode_body(&read_health_list(&mut stream).await.map_err(classify_error)?)?,
            None => HealthList::new(),
        };
        let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
        Ok(Self { sender, task: tokio::spawn(connection), health_list })
    }

    /// Removes and returns the health answer for `cascade` that came with the handshake.
    pub fn take_health(&mut self, cascade: CascadeId) -> Option<Health> {
        self.health_list.remove(&cascade)
    }

    /// Returns the body of a successful `GET`, which has at most `max_bytes`.
    pub async fn get(&mut self, path: &str, max_bytes: usize) -> Result<Bytes, ConnectionError> {
        self.send_request(Method::GET, path, Bytes::new(), max_bytes).await
    }

    /// Returns the body of a successful `POST`, which has at most `max_bytes`.
    pub async fn post(
        &mut self,
        path: &str,
        body: Bytes,
        max_bytes: usize,
    ) -> Result<Bytes, ConnectionError> {
        self.send_request(Method::POST, path, body, max_bytes).await
    }

    /// Like [`Self::get`], and decodes the response.
    pub async fn get_borsh<T: BorshDeserialize>(
        &mut self,
        path: &str,
        max_bytes: usize,
    ) -> Result<T, ConnectionError> {
        decode_body(&self.get(path, max_bytes).await?)
    }

    /// Like [`Self::post`], and encodes `value` and decodes the response.
    pub async fn post_borsh<T: BorshDeserialize>(
        &mut self,
        path: &str,
        value: &impl BorshSerialize,
        max_bytes: usize,
    ) -> Result<T, ConnectionError> {
        decode_body(&self.post(path, encode(value).into(), max_bytes).await?)
    }

    async fn send_request(
        &mut self,
        method: Method,
        path: &str,
        body: Bytes,
        max_bytes: usize,
    ) -> Result<Bytes, ConnectionError> {
        let request = Request::builder().method(method).uri(path).header(header::HOST, "qmix");
        let request =
            request.body(Full::new(body)).map_err(|error| ConnectionError::Http(error.into()))?;
        self.sender.ready().await?;
        read_response(self.sender.send_request(request).await?, max_bytes).await
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Decodes a Borsh-encoded response body.
pub fn decode_body<T: BorshDeserialize>(body: &[u8]) -> Result<T, ConnectionError> {
    borsh::from_slice(body).map_err(ConnectionError::Decode)
}

/// Lets the connections of a socket that is not connected yet open with a large window, which saves
/// a first burst several round trips.
///
/// The option turns off the kernel's automatic sizing. Where `net.core.rmem_max` would cap it below
/// `RECEIVE_BUFFER_BYTES`, automatic sizing is better and stays on.
pub fn enlarge_receive_buffer<'a>(socket: impl Into<SockRef<'a>>) -> io::Result<()> {
    let probe = TcpSocket::new_v4()?;
    if probe.set_recv_buffer_size(RECEIVE_BUFFER_BYTES).is_ok()
        && probe.recv_buffer_size()? >= RECEIVE_BUFFER_BYTES
    {
        socket.into().set_recv_buffer_size(RECEIVE_BUFFER_BYTES as usize)?;
    }
    Ok(())
}

#[derive(Clone, Copy, Default)]
pub(crate) struct ConnectOptions {
    /// The origin of a direct connection.
    pub local_address: Option<IpAddr>,
    /// A direct connection starts with a large receive window.
    pub is_bulk: bool,
    /// The handshake brings a [`HealthList`], or fails with [`ConnectionError::Overloaded`].
    pub is_health_check: bool,
}

pub(crate) async fn connect_tls(
    relay: &RelayDescriptor,
    proxy: Option<&str>,
    options: ConnectOptions,
) -> Result<TlsStream<CoalescingStream>, ConnectionError> {
    start_tls(connect_socket(&relay.public_address, proxy, options).await?, relay, options).await
}

async fn start_tls(
    socket: TcpStream,
    relay: &RelayDescriptor,
    options: ConnectOptions,
) -> Result<TlsStream<CoalescingStream>, ConnectionError> {
    let (address, stream) = (&relay.public_address, CoalescingStream::new(socket));
    let mut config = tls::build_client_config(relay.identity.signing_key);
    if options.is_health_check {
        config.alpn_protocols = tls::HEALTH_CHECK_PROTOCOLS.map(Vec::from).into();
    }
    let handshake = TlsConnector::from(Arc::new(config)).connect(tls::get_server_name(), stream);
    let mut stream = handshake.await.map_err(|cause| classify_handshake_error(address, cause))?;
    stream.get_mut().0.end_handshake();
    Ok(stream)
}

/// Opens a TCP connection without TLS. `proxy` is as in [`Connection::open`].
pub async fn connect_tcp(address: &str, proxy: Option<&str>) -> Result<TcpStream, ConnectionError> {
    connect_socket(address, proxy, ConnectOptions::default()).await
}

pub(crate) async fn connect_socket(
    address: &str,
    proxy: Option<&str>,
    options: ConnectOptions,
) -> Result<TcpStream, ConnectionError> {
    let build_error = |cause| ConnectionError::Connect { address: address.into(), cause };
    let stream = match proxy {
        Some(proxy) => connect_through_proxy(address, proxy).await?,
        None => connect_directly(address, options).await.map_err(build_error)?,
    };
    stream.set_nodelay(true).map_err(build_error)?;
    // Closing with a reset leaves no TIME_WAIT entry, which would record the connection for a
    // minute and limit a host to about 470 connections per second to one relay.
    SockRef::from(&stream).set_linger(Some(Duration::ZERO)).map_err(build_error)?;
    Ok(stream)
}

async fn connect_directly(address: &str, options: ConnectOptions) -> io::Result<TcpStream> {
    let connect = |remote: std::net::SocketAddr| async move {
        let socket = if remote.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        if let Some(local_address) = options.local_address {
            socket.bind((local_address, 0).into())?;
        }
        if options.is_bulk {
            enlarge_receive_buffer(&socket)?;
        }
        delay_acknowledgements(&socket)?;
        socket.connect(remote).await
    };
    connect_to_any(tokio::net::lookup_host(address).await?.collect(), connect).await
}

async fn connect_through_proxy(address: &str, proxy: &str) -> Result<TcpStream, ConnectionError> {
    let proxy = proxy.strip_prefix("socks5h://").unwrap_or(proxy);
    let [username, password] = rand::random::<[u128; 2]>().map(|value| format!("{value:032x}"));
    let connect = async {
        let socket = connect_directly(proxy, ConnectOptions::default()).await?;
        Socks5Stream::connect_with_password_and_socket(socket, address, &username, &password).await
    };
    connect.await.map(Socks5Stream::into_inner).map_err(|cause| ConnectionError::Proxy {
        address: address.into(),
        proxy: proxy.into(),
        cause,
    })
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
pub(crate) async fn read_response(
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
