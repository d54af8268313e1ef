//! The processor time that a bridge takes per packet.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures_util::{SinkExt, StreamExt, TryStreamExt, stream};
use qmix::bridge::{Forwarder, Limits, Routes};
use qmix_client::connection::connect_tcp;
use qmix_relay::bind_listener;
use qmix_relay::process::raise_file_limit;
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{oneshot, watch};
use tokio_tungstenite::client_async;
use tokio_tungstenite::tungstenite::Message;

use crate::report::write_json;
use crate::timing::tracer::get_thread_cpu_seconds;

const LOOPBACK: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
/// Request and response bytes of a packet's connection, rounded up: the TLS handshake, the status,
/// and the post. A bridge sees only ciphertext, so the content has no effect.
const EXCHANGES: [(usize, usize); 3] = [(1_500, 2_000), (300, 1_500), (2_600, 1_000)];

#[derive(Args, Debug)]
pub(super) struct BridgeArguments {
    /// Write the JSON report to this file
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
    /// Packets to forward
    #[arg(long, default_value_t = 60_000, value_parser = clap::value_parser!(u32).range(1..))]
    packets: u32,
    /// Packets on each WebSocket; an open page sends about 20, and 1 is the worst case
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=256))]
    packets_per_socket: u32,
    /// Connections that are open at the same time
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u16).range(1..=10_000))]
    connections: u16,
}

#[derive(Serialize)]
struct BridgeReport {
    packet_count: u32,
    packets_per_socket: u32,
    connection_count: u16,
    packets_per_second: f64,
    /// The time of the bridge's only thread, in user space and in the kernel.
    cpu_microseconds_per_packet: f64,
}

pub(super) fn run_bridge_benchmark(arguments: &BridgeArguments) -> Result<()> {
    let limits = Limits::new(raise_file_limit()?);
    let (runtime, bridge_runtime) =
        (Runtime::new()?, Builder::new_current_thread().enable_all().build()?);
    let bind = |runtime: &Runtime| runtime.block_on(async { bind_listener(LOOPBACK) });
    let (relay, listener) = (bind(&runtime)?, bind(&bridge_runtime)?);
    let (relay_address, address) = (relay.local_addr()?, listener.local_addr()?.to_string());
    runtime.spawn(answer_connections(relay));

    let relay_addresses = [relay_address.to_string()].into();
    let routes = watch::channel(Routes { relay_addresses, directory_files: Default::default() }).1;
    let forwarder = Arc::new(Forwarder { routes, proxy: None, limits });
    let (stop_sender, stop_receiver) = oneshot::channel::<()>();
    let bridge = std::thread::spawn(move || {
        bridge_runtime.spawn(forwarder.serve_clients(listener));
        drop(bridge_runtime.block_on(stop_receiver));
        get_thread_cpu_seconds()
    });

    let start = Instant::now();
    let first_indexes = (0..arguments.packets).step_by(arguments.packets_per_socket as usize);
    let posts = stream::iter(first_indexes).map(async |first_index| {
        let count = arguments.packets_per_socket.min(arguments.packets - first_index);
        tokio::spawn(post_packets(address.clone(), relay_address, count)).await?
    });
    runtime.block_on(posts.buffer_unordered(arguments.connections.into()).try_collect::<()>())?;
    let packet_count = f64::from(arguments.packets);
    let packets_per_second = packet_count / start.elapsed().as_secs_f64();
    drop(stop_sender);
    let cpu_seconds = bridge.join().ok().context("the bridge's thread panicked")?;
    let microseconds = 1e6 * cpu_seconds / packet_count;
    println!("one thread: {packets_per_second:.0} packets/s, {microseconds:.0} µs per packet");
    let report = BridgeReport {
        packet_count: arguments.packets,
        packets_per_socket: arguments.packets_per_socket,
        connection_count: arguments.connections,
        packets_per_second,
        cpu_microseconds_per_packet: microseconds,
    };
    write_json(&arguments.report, &report)
}

async fn answer_connections(listener: TcpListener) -> Result<()> {
    loop {
        tokio::spawn(answer_requests(listener.accept().await?.0));
    }
}

/// Answers each request with copies of its last byte.
async fn answer_requests(mut stream: TcpStream) -> Result<()> {
    for (request_length, response_length) in EXCHANGES {
        let mut request = vec![0; request_length];
        stream.read_exact(&mut request).await?;
        stream.write_all(&vec![request[request_length - 1]; response_length]).await?;
    }
    // Like a relay, it leaves the closing to the client.
    drop(stream.read_u8().await);
    Ok(())
}

async fn post_packets(bridge: String, relay: SocketAddr, packet_count: u32) -> Result<()> {
    let url = format!("ws://{bridge}/connect");
    let (mut socket, _) = client_async(url, connect_tcp(&bridge, None).await?).await?;
    for _ in 0..packet_count {
        socket.send(Message::text(relay.to_string())).await?;
        for (request_length, response_length) in EXCHANGES {
            let (byte, mut response) = (rand::random::<u8>(), Vec::new());
            socket.send(Message::binary(vec![byte; request_length])).await?;
            while response.len() < response_length {
                let message = socket.next().await.context("the bridge closed early")??;
                ensure!(message.is_binary(), "the bridge ended a connection early");
                response.extend(message.into_data());
            }
            ensure!(response == vec![byte; response_length], "the bridge altered a response");
        }
        socket.send(Message::text("")).await?;
        let message = socket.next().await.context("the bridge closed early")??;
        ensure!(message == Message::text(""), "the bridge did not confirm a connection's end");
    }
    socket.close(None).await?;
    while let Some(Ok(_)) = socket.next().await {}
    Ok(())
}
