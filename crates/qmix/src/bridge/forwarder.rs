//! Copies bytes between a WebSocket and one TCP connection to a relay after another.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::{Bytes, BytesMut};
use futures_util::{SinkExt, Stream, StreamExt};
use qmix_client::connection::connect_tcp;
use qmix_client::directory::{MirrorFile, MirrorFiles};
use qmix_relay::accept_connections;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::handshake::server::{ErrorResponse, Request};
use tokio_tungstenite::tungstenite::http::StatusCode;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_tungstenite::{WebSocketStream, accept_hdr_async_with_config};

type WebSocket = WebSocketStream<TcpStream>;

/// The largest message in either direction.
pub(super) const MAX_MESSAGE_BYTES: usize = 32 << 10;
/// Holds a packet or a receipt. A buffer grows only for a larger transfer.
const INITIAL_BUFFER_BYTES: usize = 4 << 10;
/// The size of the largest WebSocket frame header, with which even an empty message is charged.
const FRAME_HEADER_BYTES: usize = 14;

/// In place of an address, it starts the name of a [`MirrorFile`]. No address has a slash.
const DIRECTORY_PATH: &str = "/directory";

/// What clients may ask for.
pub struct Routes {
    pub relay_addresses: HashSet<String>,
    pub directory_files: MirrorFiles,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub max_connection_count: usize,
    /// The connections to relays that one WebSocket may carry.
    pub max_reuse_count: usize,
    /// The bytes that one connection may send to its relay.
    pub max_upload_bytes: usize,
    /// The bytes that one connection may receive from its relay.
    pub max_download_bytes: u64,
    /// The time for each of the WebSocket handshake, the connection to the relay, and the closing.
    pub step_timeout: Duration,
    pub max_lifetime: Duration,
}

impl Limits {
    /// Returns the production limits for a process that may open `max_file_count` files.
    pub fn new(max_file_count: u64) -> Self {
        Self {
            // A connection has two sockets, and a third while it tries a second IP address.
            max_connection_count: (max_file_count / 3).min(20_000) as usize,
            max_reuse_count: 256,
            max_upload_bytes: 1 << 20,
            max_download_bytes: 32 << 20,
            step_timeout: Duration::from_secs(10),
            max_lifetime: Duration::from_secs(180),
        }
    }
}

pub struct Forwarder {
    pub routes: watch::Receiver<Routes>,
    /// The SOCKS5 proxy for the connections to relays.
    pub proxy: Option<String>,
    pub limits: Limits,
}

impl Forwarder {
    /// Never returns.
    pub async fn serve_clients(self: Arc<Self>, listener: TcpListener) {
        accept_connections(
            listener,
            self.limits.max_connection_count,
            |_| 0,
            |stream, _, _| {
                let forwarder = self.clone();
                // An error concerns one client, so it is not logged.
                async move {
                    let lifetime = forwarder.limits.max_lifetime;
                    drop(timeout(lifetime, forwarder.serve_connection(stream)).await);
                }
            },
        )
        .await;
    }

    async fn serve_connection(&self, stream: TcpStream) -> anyhow::Result<()> {
        let step_timeout = self.limits.step_timeout;
        let mut socket = timeout(step_timeout, accept_websocket(stream)).await??;
        drop(self.forward_connections(&mut socket).await);
        // Closing a TCP socket with unread input would discard the output that is still queued.
        let close = async {
            drop(SinkExt::close(&mut socket).await);
            while let Some(Ok(_)) = socket.next().await {}
        };
        Ok(timeout(step_timeout, close).await?)
    }

    /// A browser opens only one WebSocket to a host at a time, so it reuses each. A text message starts
    /// a connection with an address, or ends it if it is empty. The bridge reports each end once.
    async fn forward_connections(&self, socket: &mut WebSocket) -> anyhow::Result<()> {
        for _ in 0..self.limits.max_reuse_count {
            let mut remaining_bytes = self.limits.max_upload_bytes;
            // The client may have sent more before it learned of the previous connection's end.
            let address = loop {
                match receive_message(socket, &mut remaining_bytes).await? {
                    Message::Text(text) if !text.is_empty() => break text,
                    _ => {}
                }
            };
            match address.strip_prefix(DIRECTORY_PATH).and_then(MirrorFile::parse_suffix) {
                Some(name) => self.send_file(socket, name).await?,
                None => self.connect_relay(socket, &address).await?,
            }
            socket.send(Message::text("")).await?;
        }
        Ok(())
    }

    /// Sends nothing for a chunk of another version.
    async fn send_file(&self, socket: &mut WebSocket, name: MirrorFile) -> anyhow::Result<()> {
        let file = self.routes.borrow().directory_files.0.get(&name).cloned().unwrap_or_default();
        for part in file.chunks(MAX_MESSAGE_BYTES) {
            socket.send(Message::Binary(file.slice_ref(part))).await?;
        }
        Ok(())
    }

    async fn connect_relay(&self, socket: &mut WebSocket, address: &str) -> anyhow::Result<()> {
        let is_listed = self.routes.borrow().relay_addresses.contains(address);
        ensure!(is_listed, "the directory does not list the address");
        match timeout(self.limits.step_timeout, connect_tcp(address, self.proxy.as_deref())).await {
            Ok(Ok(relay)) => self.copy_bytes(socket, relay).await,
            _ => Ok(()),
        }
    }

    /// Returns when either side ends the connection. Fails if the client breaks the protocol or a limit.
    async fn copy_bytes(&self, socket: &mut WebSocket, mut relay: TcpStream) -> anyhow::Result<()> {
        let (mut sink, mut messages) = socket.split();
        let (reader, mut writer) = relay.split();
        let upload = async {
            let mut remaining_bytes = self.limits.max_upload_bytes;
            loop {
                match receive_message(&mut messages, &mut remaining_bytes).await? {
                    // A relay that has stopped reading may have sent an answer, which must arrive.
                    Message::Binary(bytes) => drop(writer.write_all(&bytes).await),
                    Message::Ping(_) | Message::Pong(_) => {}
                    Message::Text(text) if text.is_empty() => return Ok(()),
                    _ => bail!("expected bytes or the end of the connection"),
                }
            }
        };
        let download = async {
            let mut reader = reader.take(self.limits.max_download_bytes);
            let mut buffer = BytesMut::with_capacity(INITIAL_BUFFER_BYTES);
            while let Ok(1..) = reader.read_buf(&mut buffer).await {
                let was_full = buffer.len() == buffer.capacity();
                let bytes = Bytes::copy_from_slice(&buffer);
                buffer.clear();
                if was_full {
                    buffer = BytesMut::with_capacity(MAX_MESSAGE_BYTES);
                }
                sink.send(Message::Binary(bytes)).await?;
            }
            Ok(())
        };
        tokio::select! {
            result = upload => result,
            result = download => result,
        }
    }
}

async fn accept_websocket(stream: TcpStream) -> Result<WebSocket, Error> {
    let config = WebSocketConfig::default()
        .read_buffer_size(INITIAL_BUFFER_BYTES)
        .write_buffer_size(0)
        .max_write_buffer_size(2 * MAX_MESSAGE_BYTES)
        .max_frame_size(Some(MAX_MESSAGE_BYTES))
        .max_message_size(Some(MAX_MESSAGE_BYTES));
    // A reverse proxy may keep a prefix.
    let check_request = |request: &Request, response| {
        request.uri().path().ends_with("/connect").then_some(response).ok_or_else(build_refusal)
    };
    accept_hdr_async_with_config(stream, check_request, Some(config)).await
}

/// Charges the message to `remaining_bytes`.
async fn receive_message(
    messages: &mut (impl Stream<Item = Result<Message, Error>> + Unpin),
    remaining_bytes: &mut usize,
) -> anyhow::Result<Message> {
    let message = messages.next().await.context("the client has closed")??;
    let result = remaining_bytes.checked_sub(FRAME_HEADER_BYTES + message.len());
    *remaining_bytes = result.context("the client has exceeded max_upload_bytes")?;
    Ok(message)
}

fn build_refusal() -> ErrorResponse {
    let text = "expected the path /connect";
    let mut response = ErrorResponse::new(Some(text.into()));
    *response.status_mut() = StatusCode::FORBIDDEN;
    response
}
