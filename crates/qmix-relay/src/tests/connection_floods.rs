//! Floods of connections from other addresses than the source's. Linux routes 127.0.0.0/8 to loopback.

use std::net::Ipv4Addr;

use axum::Router;
use axum::routing::get;
use qmix_client::connection::Connection;
use tokio::net::TcpSocket;

use super::server::serve_router;
use crate::https::server::ServerLimits;

const MAX_CONNECTION_COUNT: u8 = 16;

/// Returns whether a connection works after four times the cap has arrived from `address_count` others.
async fn is_connection_kept_during_flood(address_count: u8) -> bool {
    let limits = ServerLimits {
        max_connection_count: MAX_CONNECTION_COUNT.into(),
        ..ServerLimits::new(1024)
    };
    let gateway = serve_router(Router::new().route("/", get(async || "")), limits);
    let mut connection = Connection::open(&gateway, None).await.unwrap();
    connection.get("/", 0).await.unwrap();
    let mut streams = Vec::new();
    for index in 0..4 * MAX_CONNECTION_COUNT {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((Ipv4Addr::new(127, 0, 1, 1 + index % address_count), 0).into()).unwrap();
        streams.push(socket.connect(gateway.public_address.parse().unwrap()).await.unwrap());
    }
    // The server accepts in order, so it has handled the flood once this handshake ends.
    Connection::open(&gateway, None).await.unwrap();
    connection.get("/", 0).await.is_ok()
}

#[tokio::test]
async fn flood_from_a_few_addresses_evicts_no_other_connection() {
    for address_count in [1, MAX_CONNECTION_COUNT / 2] {
        assert!(is_connection_kept_during_flood(address_count).await, "{address_count} addresses");
    }
}

#[tokio::test]
#[should_panic(expected = "the flood has evicted the source's connection")]
async fn known_issue_flood_from_as_many_addresses_as_the_cap_evicts_a_source() {
    let is_kept = is_connection_kept_during_flood(4 * MAX_CONNECTION_COUNT).await;
    assert!(is_kept, "the flood has evicted the source's connection");
}
