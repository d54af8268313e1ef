//! One HTTPS connection to one relay.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
pub(crate) use qmix_http::read_response;
pub use qmix_http::{ConnectionError, decode_body};
use qmix_http::{RequestSender, TlsStream, receive_health_list, send_request};
use qmix_protocol::CascadeId;
use qmix_protocol::api::Health;
use qmix_protocol::context::encode;
use qmix_protocol::directory::RelayDescriptor;
pub use qmix_source_core::{HealthList, HealthQuery, format_health_path};
use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinHandle;
use tokio_socks::tcp::Socks5Stream;

use crate::coalescing::{CoalescingStream, delay_acknowledgements};
use crate::happy_eyeballs::connect_to_any;

const RECEIVE_BUFFER_BYTES: u32 = 4 << 20;

/// An HTTP/1.1 connection over TLS that shares no state with any other. Dropping it closes it.
///
/// No method has a timeout: the caller wraps it in `tokio::time::timeout`. Open a new connection
/// after a cancelled call or any error other than [`ConnectionError::Status`].
#[derive(Debug)]
pub struct Connection {
    sender: RequestSender,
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
            ConnectOptions { health_query: Some(HealthQuery::default()), ..Default::default() },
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
        let health_list = receive_health_list(&mut stream, relay).await?;
        let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
        Ok(Self { sender, task: tokio::spawn(connection), health_list })
    }

    /// Removes and returns the health answer for `cascade` that came with the handshake.
    pub fn take_health(&mut self, cascade: CascadeId) -> Option<Health> {
        self.health_list.answers.remove(&cascade)
    }

    /// Returns the body of a successful `GET`, which has at most `max_bytes`.
    pub async fn get(&mut self, path: &str, max_bytes: usize) -> Result<Bytes, ConnectionError> {
        send_request(&mut self.sender, path, None, max_bytes).await
    }

    /// Returns the body of a successful `POST`, which has at most `max_bytes`.
    pub async fn post(
        &mut self,
        path: &str,
        body: Bytes,
        max_bytes: usize,
    ) -> Result<Bytes, ConnectionError> {
        send_request(&mut self.sender, path, Some(body), max_bytes).await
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
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.abort();
    }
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
    pub health_query: Option<HealthQuery>,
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
    let stream = CoalescingStream::new(socket);
    let mut stream = qmix_http::start_tls(stream, relay, options.health_query).await?;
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
        cause: cause.into(),
    })
}
