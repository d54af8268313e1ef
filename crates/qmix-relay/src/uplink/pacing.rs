//! Keeps datagrams within a rate: each connection within its own, and all together within the link's.
//!
//! The scheduler releases whole messages, and each connection sends them at its own rate, with parity
//! and retransmissions. The sum would overflow a router's short queue whenever several send at once.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use quinn::udp::Transmit;
use quinn::{AsyncUdpSocket, UdpPoller};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::net::udp::{SocketLayer, build_layered_socket};
use crate::runtime::byte_rate_limit::ByteRateLimit;

/// Returns a socket that is writable only while the datagrams of all sockets with `limit` are within
/// it. Once it has had to wait, it waits for `interval` more, and then sends that time's data at once.
pub fn pace_socket(
    socket: Arc<dyn AsyncUdpSocket>,
    limit: Arc<ByteRateLimit>,
    interval: Duration,
) -> Arc<dyn AsyncUdpSocket> {
    build_layered_socket(Arc::new(PacedSocket { socket, limit, interval }))
}

struct PacedSocket {
    socket: Arc<dyn AsyncUdpSocket>,
    limit: Arc<ByteRateLimit>,
    interval: Duration,
}

#[derive(Debug)]
struct PacedPoller {
    poller: Pin<Box<dyn UdpPoller>>,
    limit: Arc<ByteRateLimit>,
    interval: Duration,
    /// Ends when the bytes before this wait have left. Later ones do not extend it, so the connections
    /// take turns.
    timer: Option<Pin<Box<Sleep>>>,
}

impl SocketLayer for PacedSocket {
    fn get_inner_socket(&self) -> &Arc<dyn AsyncUdpSocket> {
        &self.socket
    }

    fn send_batch(&self, transmit: &Transmit) -> io::Result<()> {
        self.socket.try_send(transmit)?;
        self.limit.charge_bytes(transmit.contents.len());
        Ok(())
    }

    fn create_poller(&self) -> Pin<Box<dyn UdpPoller>> {
        let poller = self.socket.clone().create_io_poller();
        Box::pin(PacedPoller {
            poller,
            limit: self.limit.clone(),
            interval: self.interval,
            timer: None,
        })
    }
}

impl UdpPoller for PacedPoller {
    fn poll_writable(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if self.timer.is_none() {
            let ready_time = self.limit.charge_bytes(0);
            let deadline = ready_time + self.interval;
            self.timer = (ready_time > Instant::now()).then(|| Box::pin(sleep_until(deadline)));
        }
        if let Some(timer) = &mut self.timer {
            ready!(timer.as_mut().poll(context));
            self.timer = None;
        }
        self.poller.as_mut().poll_writable(context)
    }
}
