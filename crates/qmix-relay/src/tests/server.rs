//! The HTTPS server's limits, and the client connection against it.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::routing::post;
use bytes::Bytes;
use qmix_client::connection::{Connection, ConnectionError};
use qmix_client::directory::RELAY_FILE_PATH;
use qmix_client::tls::{build_client_config, get_server_name};
use qmix_crypto::IdentitySecret;
use qmix_protocol::directory::RelayDescriptor;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::https::handshake::PublicAcceptor;
use crate::https::server::{Server, ServerLimits};
use crate::https::spool::ResponseSpool;
use crate::net::listener::bind_listener;
use crate::uplink::Uplink;

/// Starts a server that echoes `POST /`.
fn start_server(limits: ServerLimits) -> RelayDescriptor {
    serve_router(Router::new().route("/", post(async |body: Bytes| body)), limits)
}

pub(super) fn serve_router(router: Router, limits: ServerLimits) -> RelayDescriptor {
    serve_router_on(Uplink::start_unlimited(), router, limits)
}

pub(super) fn serve_router_on(
    uplink: Arc<Uplink>,
    router: Router,
    limits: ServerLimits,
) -> RelayDescriptor {
    let identity = IdentitySecret::generate(&mut rand::rng());
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let acceptor = PublicAcceptor::without_health(&identity);
    let spool = ResponseSpool::new(std::env::temp_dir(), limits.max_unsent_memory_bytes).unwrap();
    tokio::spawn(
        Server { acceptor, router, limits, metrics: Arc::default(), uplink, spool }
            .serve_clients(listener),
    );
    RelayDescriptor {
        name: "relay".into(),
        bandwidth_mbit: None,
        identity: identity.get_public(),
        peer_address: address.clone(),
        public_address: address,
    }
}

async fn connect_tls(relay: &RelayDescriptor) -> TlsStream<TcpStream> {
    let connector = TlsConnector::from(Arc::new(build_client_config(relay.identity.signing_key)));
    let stream = TcpStream::connect(&relay.public_address).await.unwrap();
    connector.connect(get_server_name(), stream).await.unwrap()
}

/// Returns what the server sends before it closes the connection.
async fn read_until_closed(mut stream: impl AsyncRead + Unpin) -> String {
    let mut bytes = Vec::new();
    let result =
        tokio::time::timeout(Duration::from_secs(15), stream.read_to_end(&mut bytes)).await;
    assert!(result.is_ok(), "the server kept the connection open");
    String::from_utf8_lossy(&bytes).into()
}

#[tokio::test]
async fn both_ends_enforce_their_body_limits() {
    let relay = start_server(ServerLimits { max_body_bytes: 100, ..ServerLimits::new(1024) });
    let mut connection = Connection::open(&relay, None).await.unwrap();
    assert_eq!(connection.post("/", vec![1; 100].into(), 100).await.unwrap(), vec![1; 100]);
    let error = connection.get("/missing", 100).await.unwrap_err();
    assert!(matches!(error, ConnectionError::Status { status: 404, .. }), "{error}");
    let error = connection.post("/", vec![1; 100].into(), 99).await.unwrap_err();
    assert!(matches!(error, ConnectionError::TooLarge { max_bytes: 99 }), "{error}");
    let mut connection = Connection::open(&relay, None).await.unwrap();
    let error = connection.post("/", vec![1; 101].into(), 200).await.unwrap_err();
    assert!(
        error.to_string().contains("413") && error.to_string().contains("100 bytes"),
        "{error}"
    );
}

/// Each write becomes an IP packet, and so does each acknowledgement that no data carries.
#[tokio::test]
async fn client_sends_the_end_of_its_handshake_with_its_first_request() {
    let relay = start_server(ServerLimits::new(1024));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let public_address = listener.local_addr().unwrap().to_string();
    let observed_relay = RelayDescriptor { public_address, ..relay.clone() };
    let write_lengths = std::sync::Mutex::new(Vec::new());
    let forward = async {
        let (mut client_reader, mut client_writer) = listener.accept().await?.0.into_split();
        let (mut reader, mut writer) =
            TcpStream::connect(&relay.public_address).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut reader, &mut client_writer).await });
        let mut buffer = [0; 8192];
        while let length @ 1.. = client_reader.read(&mut buffer).await? {
            write_lengths.lock().unwrap().push(length);
            writer.write_all(&buffer[..length]).await?;
        }
        std::io::Result::Ok(())
    };
    let post_packet = async {
        let mut connection = Connection::open(&observed_relay, None).await.unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
        connection.post("/", vec![1; 2230].into(), 2230).await.unwrap();
    };
    tokio::select! {
        result = forward => panic!("the connection ended: {result:?}"),
        () = post_packet => {}
    }
    let lengths = write_lengths.lock().unwrap();
    assert!(matches!(lengths[..], [_, length] if length > 2230), "{lengths:?}");
}

#[tokio::test]
async fn client_refuses_a_server_with_the_wrong_identity() {
    let mut relay = start_server(ServerLimits::new(1024));
    relay.identity = IdentitySecret::generate(&mut rand::rng()).get_public();
    let error = Connection::open(&relay, None).await.unwrap_err();
    assert!(matches!(error, ConnectionError::WrongIdentity { .. }), "{error}");
}

#[tokio::test]
async fn slow_and_idle_clients_are_disconnected() {
    let read_timeout = Duration::from_secs(2);
    let relay = start_server(ServerLimits { read_timeout, ..ServerLimits::new(1024) });
    let send_and_stall = async |request: &str| {
        let mut stream = connect_tls(&relay).await;
        stream.write_all(request.as_bytes()).await.unwrap();
        read_until_closed(stream).await
    };
    let oversized_header = format!("GET / HTTP/1.1\r\nx: {}", "x".repeat(9000));
    let (_, no_request, partial_header, partial_body, idle, oversized_header) = tokio::join!(
        read_until_closed(TcpStream::connect(&relay.public_address).await.unwrap()),
        send_and_stall(""),
        send_and_stall("POST / HTTP/1.1\r\nhost"),
        send_and_stall("POST / HTTP/1.1\r\ncontent-length: 9\r\n\r\nabc"),
        send_and_stall("POST / HTTP/1.1\r\ncontent-length: 3\r\n\r\nabc"),
        send_and_stall(&oversized_header),
    );
    assert_eq!((&*no_request, &*partial_header), ("", ""));
    assert!(partial_body.starts_with("HTTP/1.1 408"), "{partial_body}");
    assert!(idle.starts_with("HTTP/1.1 200"), "{idle}");
    assert!(oversized_header.starts_with("HTTP/1.1 431"), "{oversized_header}");
}

#[tokio::test]
async fn idle_clients_at_the_connection_cap_do_not_lock_out_a_new_one() {
    let relay = start_server(ServerLimits { max_connection_count: 4, ..ServerLimits::new(1024) });
    let mut idle_streams = Vec::new();
    for _ in 0..4 {
        idle_streams.push(connect_tls(&relay).await);
    }
    let mut connection = Connection::open(&relay, None).await.unwrap();
    assert_eq!(connection.post("/", "tip".into(), 10).await.unwrap(), "tip");
    assert_eq!(read_until_closed(idle_streams.remove(0)).await, "");
}

#[tokio::test]
async fn incomplete_upload_over_the_budget_closes_its_connection() {
    let relay = start_server(ServerLimits { max_unsent_bytes: 1 << 20, ..ServerLimits::new(1024) });
    let mut stream = connect_tls(&relay).await;
    let header = format!("POST {RELAY_FILE_PATH} HTTP/1.1\r\ncontent-length: 9000000\r\n\r\n");
    stream.write_all(header.as_bytes()).await.unwrap();
    // The server may close the connection during the write.
    stream.write_all(&vec![0; 2 << 20]).await.ok();
    assert_eq!(read_until_closed(stream).await, "");
}

#[tokio::test]
async fn unread_responses_over_the_memory_limit_are_freed_and_arrive_intact() {
    // The kernel's buffers hold far less than one response.
    const BODY_BYTES: usize = (16 << 20) + 1;
    let build_body = |_| Arc::<[u8]>::from_iter(rand::random_iter().take(BODY_BYTES));
    let bodies = Arc::new([0; 5].map(build_body));
    let served_bodies = bodies.clone();
    let get_body =
        async move |index: Bytes| Bytes::from_owner(served_bodies[usize::from(index[0])].clone());
    let limits =
        ServerLimits { max_unsent_memory_bytes: 2 * BODY_BYTES, ..ServerLimits::new(1024) };
    let relay = serve_router(Router::new().route("/", post(get_body)), limits);
    let mut streams = Vec::new();
    for index in 0..bodies.len() as u8 {
        let mut stream = connect_tls(&relay).await;
        let header = b"POST / HTTP/1.1\r\nconnection: close\r\ncontent-length: 1\r\n\r\n";
        stream.write_all(&[&header[..], &[index]].concat()).await.unwrap();
        stream.read_u8().await.unwrap();
        streams.push(stream);
    }
    assert_eq!(bodies.iter().filter(|body| Arc::strong_count(body) > 1).count(), 2);
    for (mut stream, body) in streams.into_iter().zip(bodies.iter()).rev() {
        let mut response = Vec::new();
        stream.read_to_end(&mut response).await.unwrap();
        assert!(response.ends_with(body));
    }
}

#[tokio::test]
async fn unread_responses_over_the_budget_close_the_oldest_connection() {
    for max_unsent_memory_bytes in [0, 1 << 30] {
        check_oldest_connection_is_closed(max_unsent_memory_bytes).await;
    }
}

async fn check_oldest_connection_is_closed(max_unsent_memory_bytes: usize) {
    // The kernel's buffers hold far less than one response.
    const BODY_BYTES: usize = 48 << 20;
    let router = Router::new().route("/", post(async || vec![b'x'; BODY_BYTES]));
    let limits = ServerLimits {
        max_unsent_bytes: 2 * BODY_BYTES,
        max_unsent_memory_bytes,
        ..ServerLimits::new(1024)
    };
    let relay = serve_router(router, limits);
    let mut streams = Vec::new();
    for _ in 0..3 {
        let mut stream = connect_tls(&relay).await;
        stream.write_all(b"POST / HTTP/1.1\r\nconnection: close\r\n\r\n").await.unwrap();
        stream.read_u8().await.unwrap();
        streams.push(stream);
    }
    let mut completions = Vec::new();
    for stream in streams {
        completions.push(read_until_closed(stream).await.len() > BODY_BYTES);
    }
    assert_eq!(completions, [false, true, true]);
}

/// Opens an HTTP/2 connection, and sends `request_count` requests without waiting for an answer.
async fn send_http2_requests(
    relay: &RelayDescriptor,
    request_count: u8,
    window_bytes: u8,
) -> TlsStream<TcpStream> {
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    // SETTINGS_INITIAL_WINDOW_SIZE, and HEADERS frames for `POST /` from HPACK's static table.
    bytes.extend([0, 0, 6, 4, 0, 0, 0, 0, 0, 0, 4, 0, 0, 0, window_bytes]);
    for index in 0..request_count {
        bytes.extend([0, 0, 3, 1, 5, 0, 0, 0, 2 * index + 1, 0x83, 0x84, 0x87]);
    }
    let mut stream = connect_tls(relay).await;
    stream.write_all(&bytes).await.unwrap();
    stream
}

#[tokio::test]
async fn idle_http2_client_is_disconnected_after_its_long_poll() {
    let timeout = Duration::from_secs(1);
    let answer_late = async move || {
        tokio::time::sleep(2 * timeout).await;
        "late answer"
    };
    let limits = ServerLimits {
        read_timeout: timeout,
        handler_timeout: 5 * timeout,
        ..ServerLimits::new(1024)
    };
    let relay = serve_router(Router::new().route("/", post(answer_late)), limits);
    assert!(
        read_until_closed(send_http2_requests(&relay, 1, u8::MAX).await)
            .await
            .contains("late answer")
    );
}

/// A bucket reader cancels up to 160 requests at once. After a stall of the link, the server reads
/// them together with their cancellations.
#[tokio::test]
async fn http2_connection_survives_the_cancellation_of_160_unread_requests() {
    let router = Router::new().route("/", post(async || "the answer"));
    let relay = serve_router(router, ServerLimits::new(1024));
    let mut stream = send_http2_requests(&relay, 0, u8::MAX).await;
    let mut frames = Vec::new();
    for stream_id in (0..=160_u32).map(|index| 2 * index + 1) {
        let id_bytes = stream_id.to_be_bytes();
        frames.extend([&[0, 0, 3, 1, 5][..], &id_bytes, &[0x83, 0x84, 0x87]].concat());
        if stream_id < 2 * 160 {
            // RST_STREAM with the error code CANCEL.
            frames.extend([&[0, 0, 4, 3, 0][..], &id_bytes, &[0, 0, 0, 8]].concat());
        }
    }
    stream.write_all(&frames).await.unwrap();
    let mut bytes = Vec::new();
    while !String::from_utf8_lossy(&bytes).contains("the answer") {
        let result = stream.read_buf(&mut bytes).await;
        assert!(matches!(result, Ok(1..)), "closed after {:?}", String::from_utf8_lossy(&bytes));
    }
}

/// Starts a server on which one client has a long poll, and sends `request_count` requests from a
/// second client whose HTTP/2 window admits no response body. Only the second may be disconnected.
async fn check_http2_eviction(request_count: u8, response_bytes: Option<usize>) {
    let (is_released, handler_count) = (watch::Sender::new(false), watch::Sender::new(0));
    let (mut release, mut counts) = (is_released.subscribe(), handler_count.subscribe());
    let handle_request = move || async move {
        handler_count.send_modify(|count| *count += 1);
        if *handler_count.borrow() == 1 {
            release.changed().await.unwrap();
            return b"late answer".to_vec();
        }
        match response_bytes {
            Some(byte_count) => vec![0; byte_count],
            None => std::future::pending().await,
        }
    };
    let limits = ServerLimits { max_unsent_bytes: 1 << 20, ..ServerLimits::new(1024) };
    let relay = serve_router(Router::new().route("/", post(handle_request)), limits);
    let mut long_poll = send_http2_requests(&relay, 1, u8::MAX).await;
    counts.changed().await.unwrap();
    read_until_closed(send_http2_requests(&relay, request_count, 0).await).await;
    is_released.send_replace(true);
    let mut bytes = Vec::new();
    while !String::from_utf8_lossy(&bytes).contains("late answer") {
        assert_ne!(long_poll.read_buf(&mut bytes).await.unwrap(), 0);
    }
}

#[tokio::test]
async fn pending_http2_requests_over_the_budget_close_only_their_connection() {
    check_http2_eviction(100, None).await;
}

#[tokio::test]
async fn small_unread_http2_responses_over_the_budget_close_only_their_connection() {
    check_http2_eviction(100, Some(1)).await;
}

#[tokio::test]
async fn large_unread_http2_responses_over_the_budget_close_only_their_connection() {
    check_http2_eviction(3, Some(500_000)).await;
}

/// Serves one SOCKS5 connection to `target`, and returns its username and requested host.
async fn serve_socks_connection(listener: &TcpListener, target: &str) -> (Vec<u8>, Vec<u8>) {
    async fn read_field(stream: &mut TcpStream, skipped_bytes: usize) -> Vec<u8> {
        stream.read_exact(&mut vec![0; skipped_bytes]).await.unwrap();
        let mut field = vec![0; stream.read_u8().await.unwrap().into()];
        stream.read_exact(&mut field).await.unwrap();
        field
    }
    let mut stream = listener.accept().await.unwrap().0;
    read_field(&mut stream, 1).await;
    stream.write_all(&[5, 2]).await.unwrap();
    let username = read_field(&mut stream, 1).await;
    read_field(&mut stream, 0).await;
    stream.write_all(&[1, 0]).await.unwrap();
    let host = read_field(&mut stream, 4).await;
    stream.read_u16().await.unwrap();
    stream.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0]).await.unwrap();
    let mut upstream = TcpStream::connect(target).await.unwrap();
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut stream, &mut upstream).await });
    (username, host)
}

#[tokio::test]
async fn proxy_resolves_names_gets_new_credentials_and_is_never_bypassed() {
    let relay = start_server(ServerLimits::new(1024));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy = listener.local_addr().unwrap().to_string();
    let named = RelayDescriptor { public_address: "relay.invalid:443".into(), ..relay.clone() };
    let mut usernames = Vec::new();
    for _ in 0..2 {
        let (connection, (username, host)) = tokio::join!(
            Connection::open(&named, Some(&proxy)),
            serve_socks_connection(&listener, &relay.public_address)
        );
        assert_eq!(connection.unwrap().post("/", "tip".into(), 10).await.unwrap(), "tip");
        assert_eq!(host, b"relay.invalid");
        usernames.push(username);
    }
    assert_ne!(usernames[0], usernames[1]);
    let close_connection = async { drop(listener.accept().await) };
    let (result, ()) = tokio::join!(Connection::open(&relay, Some(&proxy)), close_connection);
    assert!(matches!(result, Err(ConnectionError::Proxy { .. })), "{result:?}");
}

#[tokio::test]
async fn incomplete_http1_body_counts_toward_the_budget() {
    let relay = start_server(ServerLimits { max_unsent_bytes: 20_000, ..ServerLimits::new(1024) });
    let mut stream = connect_tls(&relay).await;
    stream.write_all(b"POST / HTTP/1.1\r\ncontent-length: 65000\r\n\r\n").await.unwrap();
    // The server may close the connection during the write.
    stream.write_all(&vec![0; 64_000]).await.ok();
    assert_eq!(read_until_closed(stream).await, "");
}

#[tokio::test]
async fn incomplete_uploads_of_80_mib_close_the_oldest_connection() {
    let read_timeout = Duration::from_secs(600);
    let relay = start_server(ServerLimits { read_timeout, ..ServerLimits::new(1024) });
    let header = format!("POST {RELAY_FILE_PATH} HTTP/1.1\r\ncontent-length: 16000000\r\n\r\n");
    let mut streams = Vec::new();
    for _ in 0..8 {
        let mut stream = connect_tls(&relay).await;
        stream.write_all(header.as_bytes()).await.unwrap();
        stream.write_all(&vec![0; 10 << 20]).await.unwrap();
        streams.push(stream);
    }
    assert_eq!(read_until_closed(&mut streams[0]).await, "");
}

#[test]
fn limits_follow_the_memory_from_4_to_16_gb() {
    let list_limits = |memory_bytes| {
        let limits = ServerLimits::new(1 << 20).fit_to_memory(memory_bytes);
        (limits.max_connection_count, limits.max_unsent_bytes)
    };
    assert_eq!(
        [1, 4, 8, 16].map(|gigabytes| list_limits(gigabytes * 1_000_000_000)),
        [(7629, 500_000_000), (7629, 500_000_000), (15_258, 1_000_000_000), (30_000, 1 << 30)]
    );
}

/// An HTTP/2 header of one byte takes about 90 bytes in a `HeaderMap`.
#[tokio::test]
async fn request_keeps_no_header_while_it_waits() {
    let count_headers = async |headers: axum::http::HeaderMap| vec![headers.len() as u8];
    let relay =
        serve_router(Router::new().route("/", post(count_headers)), ServerLimits::new(1024));
    let mut connection = Connection::open(&relay, None).await.unwrap();
    assert_eq!(connection.post("/", "tip".into(), 1).await.unwrap(), vec![0]);
}
