//! Copies bytes between a WebSocket and one TCP connection to a relay after another.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::{Bytes, BytesMut};
use futures_util::{SinkExt, Stream, StreamExt};
use qmix_client::connection::connect_tcp;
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

/// What clients may ask for.
pub struct Routes {
    pub relay_addresses: HashSet<String>,
    pub directory_file: Bytes,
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

enum Target {
    Relays,
    Directory(Bytes),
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
        let (mut socket, target) = timeout(step_timeout, self.accept_websocket(stream)).await??;
        match target {
            Target::Relays => drop(self.forward_connections(&mut socket).await),
            Target::Directory(file) => {
                for chunk in file.chunks(MAX_MESSAGE_BYTES) {
                    socket.send(Message::Binary(file.slice_ref(chunk))).await?;
                }
            }
        }
        // Closing a TCP socket with unread input would discard the output that is still queued.
        let close = async {
            drop(SinkExt::close(&mut socket).await);
            while let Some(Ok(_)) = socket.next().await {}
        };
        Ok(timeout(step_timeout, close).await?)
    }

    async fn accept_websocket(&self, stream: TcpStream) -> anyhow::Result<(WebSocket, Target)> {
        let config = WebSocketConfig::default()
            .read_buffer_size(INITIAL_BUFFER_BYTES)
            .write_buffer_size(0)
            .max_write_buffer_size(2 * MAX_MESSAGE_BYTES)
            .max_frame_size(Some(MAX_MESSAGE_BYTES))
            .max_message_size(Some(MAX_MESSAGE_BYTES));
        let mut target = None;
        let check_request = |request: &Request, response| {
            target = Some(self.find_target(request.uri().path()).ok_or_else(build_refusal)?);
            Ok(response)
        };
        let socket = accept_hdr_async_with_config(stream, check_request, Some(config)).await?;
        Ok((socket, target.expect("the handshake succeeds only with a target")))
    }

    /// Ignores the start of `path`, which a reverse proxy may keep.
    fn find_target(&self, path: &str) -> Option<Target> {
        match path.rsplit_once('/')?.1 {
            "connect" => Some(Target::Relays),
            "directory" => Some(Target::Directory(self.routes.borrow().directory_file.clone())),
            _ => None,
        }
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
            let is_listed = self.routes.borrow().relay_addresses.contains(address.as_str());
            ensure!(is_listed, "the directory does not list the address");
            let connect = connect_tcp(&address, self.proxy.as_deref());
            if let Ok(Ok(relay)) = timeout(self.limits.step_timeout, connect).await {
                self.copy_bytes(socket, relay).await?;
            }
            socket.send(Message::text("")).await?;
        }
        Ok(())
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
    let text = "expected the path /connect or /directory";
    let mut response = ErrorResponse::new(Some(text.into()));
    *response.status_mut() = StatusCode::FORBIDDEN;
    response
}
