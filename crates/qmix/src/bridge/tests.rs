use std::time::Duration;

use bytes::Bytes;
use futures_util::{FutureExt, SinkExt, StreamExt};
use qmix_client::directory::{MirrorFile, MirrorFiles};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{advance, pause, resume, timeout};
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_tungstenite::{WebSocketStream, client_async};

use super::forwarder::MAX_MESSAGE_BYTES;
use super::*;

type WebSocket = WebSocketStream<TcpStream>;

/// Bounds a wait that is expected to succeed.
const TIMEOUT: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);

/// A bridge, and a listener in the role of its only relay.
struct Fixture {
    address: SocketAddr,
    relay: TcpListener,
    routes: watch::Sender<Routes>,
}

/// No timeout ends a connection unless a test advances the clock.
fn build_limits() -> Limits {
    Limits { step_timeout: HOUR, max_lifetime: 10 * HOUR, ..Limits::new(1024) }
}

async fn bind_loopback() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").await.unwrap()
}

fn format_address(relay: &TcpListener) -> Message {
    Message::text(relay.local_addr().unwrap().to_string())
}

fn build_bytes(length: usize) -> Bytes {
    (0..length).map(|index| (index % 251) as u8).collect()
}

impl Fixture {
    async fn start(limits: Limits) -> Self {
        let (listener, relay) = (bind_loopback().await, bind_loopback().await);
        let relay_addresses = [relay.local_addr().unwrap().to_string()].into();
        let directory_files = MirrorFiles::new(&build_bytes(100_000));
        let routes = watch::Sender::new(Routes { relay_addresses, directory_files });
        let forwarder = Forwarder { routes: routes.subscribe(), proxy: None, limits };
        let address = listener.local_addr().unwrap();
        tokio::spawn(Arc::new(forwarder).serve_clients(listener));
        Self { address, relay, routes }
    }

    async fn open_websocket(&self, path: &str) -> Result<WebSocket, Error> {
        let stream = TcpStream::connect(self.address).await?;
        Ok(client_async(format!("ws://bridge.example{path}"), stream).await?.0)
    }

    /// Returns both ends of a forwarded connection.
    async fn open_tunnel(&self) -> (WebSocket, TcpStream) {
        let mut socket = self.open_websocket("/connect").await.unwrap();
        let relay = self.connect_relay(&mut socket).await;
        (socket, relay)
    }

    async fn connect_relay(&self, socket: &mut WebSocket) -> TcpStream {
        socket.send(format_address(&self.relay)).await.unwrap();
        let mut relay = self.relay.accept().await.unwrap().0;
        assert_forwarding(socket, &mut relay).await;
        relay
    }

    async fn assert_refused(&self, path: &str) {
        let error = self.open_websocket(path).await.unwrap_err();
        assert!(matches!(&error, Error::Http(response) if response.status() == 403), "{error}");
    }
}

async fn assert_forwarding(socket: &mut WebSocket, relay: &mut TcpStream) {
    socket.send(Message::binary(vec![7])).await.unwrap();
    assert_eq!(relay.read_u8().await.unwrap(), 7);
}

async fn receive_message(socket: &mut WebSocket) -> Message {
    timeout(TIMEOUT, socket.next()).await.unwrap().unwrap().unwrap()
}

async fn read_until_closed(socket: &mut WebSocket) -> Vec<u8> {
    let mut bytes = Vec::new();
    while let Some(Ok(Message::Binary(part))) = timeout(TIMEOUT, socket.next()).await.unwrap() {
        assert!(part.len() <= MAX_MESSAGE_BYTES);
        bytes.extend(part);
    }
    bytes
}

async fn count_bytes_until_closed(stream: &mut TcpStream) -> usize {
    let mut bytes = Vec::new();
    // The bridge closes with a reset.
    drop(timeout(TIMEOUT, stream.read_to_end(&mut bytes)).await.unwrap());
    bytes.len()
}

async fn advance_clock(duration: Duration) {
    pause();
    advance(duration).await;
    resume();
}

#[tokio::test]
async fn bytes_pass_unchanged_and_the_last_ones_precede_the_close() {
    let (mut socket, mut relay) = Fixture::start(build_limits()).await.open_tunnel().await;
    let (request, response) = (build_bytes(MAX_MESSAGE_BYTES), build_bytes(3_000_000));
    socket.send(Message::Binary(request.clone())).await.unwrap();
    let answer = async {
        let mut received = vec![0; request.len()];
        relay.read_exact(&mut received).await.unwrap();
        assert_eq!(received, request);
        relay.write_all(&response).await.unwrap();
        drop(relay);
    };
    assert!(tokio::join!(answer, read_until_closed(&mut socket)).1 == response);
}

#[tokio::test]
async fn only_addresses_of_the_current_directory_are_reachable() {
    let (fixture, unlisted) = (Fixture::start(build_limits()).await, bind_loopback().await);
    for path in ["/connect/", "/reconnect", "/"] {
        fixture.assert_refused(path).await;
    }
    let mut socket = fixture.open_websocket("/prefix/connect").await.unwrap();
    socket.send(format_address(&unlisted)).await.unwrap();
    assert!(receive_message(&mut socket).await.is_close());
    assert!(unlisted.accept().now_or_never().is_none());

    let (mut socket, relay) = fixture.open_tunnel().await;
    fixture.routes.send_modify(|routes| routes.relay_addresses.clear());
    drop(relay);
    assert_eq!(receive_message(&mut socket).await, Message::text(""));
    socket.send(format_address(&fixture.relay)).await.unwrap();
    assert!(receive_message(&mut socket).await.is_close());
    assert!(fixture.relay.accept().now_or_never().is_none());
}

#[tokio::test]
async fn websocket_carries_one_connection_after_another_up_to_its_limit() {
    let fixture = Fixture::start(Limits { max_reuse_count: 3, ..build_limits() }).await;
    let (mut socket, mut relay) = fixture.open_tunnel().await;
    socket.send(Message::text("")).await.unwrap();
    assert_eq!(receive_message(&mut socket).await, Message::text(""));
    assert_eq!(count_bytes_until_closed(&mut relay).await, 0);

    drop(fixture.connect_relay(&mut socket).await);
    assert_eq!(receive_message(&mut socket).await, Message::text(""));
    // These crossed the bridge's message, and must not reach the next connection.
    for message in [Message::binary(vec![1]), Message::text("")] {
        socket.send(message).await.unwrap();
    }
    drop(fixture.connect_relay(&mut socket).await);
    assert_eq!(receive_message(&mut socket).await, Message::text(""));
    assert!(receive_message(&mut socket).await.is_close());
}

#[tokio::test]
async fn files_of_the_directory_arrive_whole_and_a_missing_one_is_empty() {
    let fixture = Fixture::start(build_limits()).await;
    let mut socket = fixture.open_websocket("/connect").await.unwrap();
    let mut files = fixture.routes.borrow().directory_files.0.clone();
    files.insert(MirrorFile::Chunk([0; 16]), Bytes::new());
    for (name, content) in files {
        socket.send(Message::text(format!("/directory{}", name.format_suffix()))).await.unwrap();
        assert!(read_until_closed(&mut socket).await == content, "{name:?}");
    }
    fixture.connect_relay(&mut socket).await;
}

#[tokio::test]
async fn closing_the_websocket_closes_the_connection_to_the_relay() {
    let (socket, mut relay) = Fixture::start(build_limits()).await.open_tunnel().await;
    drop(socket);
    assert_eq!(count_bytes_until_closed(&mut relay).await, 0);
}

#[tokio::test]
async fn transfers_end_at_their_limits() {
    let limits = Limits { max_upload_bytes: 2_500, max_download_bytes: 5_000, ..build_limits() };
    let fixture = Fixture::start(limits).await;
    let (mut socket, mut relay) = fixture.open_tunnel().await;
    socket.send(Message::Binary(build_bytes(2_000))).await.unwrap();
    relay.read_exact(&mut [0; 2_000]).await.unwrap();
    socket.send(Message::Binary(build_bytes(1_000))).await.unwrap();
    assert_eq!(count_bytes_until_closed(&mut relay).await, 0);

    let (mut socket, mut relay) = fixture.open_tunnel().await;
    relay.write_all(&build_bytes(6_000)).await.unwrap();
    assert_eq!(read_until_closed(&mut socket).await.len(), 5_000);
}

#[tokio::test]
async fn text_and_oversized_messages_end_the_connection() {
    let fixture = Fixture::start(build_limits()).await;
    for message in [Message::text("tip"), Message::Binary(build_bytes(MAX_MESSAGE_BYTES + 1))] {
        let (mut socket, mut relay) = fixture.open_tunnel().await;
        drop(socket.send(message).await);
        assert_eq!(count_bytes_until_closed(&mut relay).await, 0);
    }
}

#[tokio::test]
async fn oldest_connection_makes_room_at_the_cap() {
    let fixture = Fixture::start(Limits { max_connection_count: 2, ..build_limits() }).await;
    let (_oldest_socket, mut oldest_relay) = fixture.open_tunnel().await;
    let (mut socket, mut relay) = fixture.open_tunnel().await;
    let _newest = fixture.open_tunnel().await;
    assert_eq!(count_bytes_until_closed(&mut oldest_relay).await, 0);
    assert_forwarding(&mut socket, &mut relay).await;
}

#[tokio::test]
async fn silent_handshake_and_old_connection_time_out() {
    let fixture = Fixture::start(build_limits()).await;
    let mut silent = TcpStream::connect(fixture.address).await.unwrap();
    let (mut socket, mut relay) = fixture.open_tunnel().await;
    advance_clock(2 * HOUR).await;
    assert_eq!(count_bytes_until_closed(&mut silent).await, 0);
    assert_forwarding(&mut socket, &mut relay).await;
    advance_clock(9 * HOUR).await;
    assert_eq!(count_bytes_until_closed(&mut relay).await, 0);
}
