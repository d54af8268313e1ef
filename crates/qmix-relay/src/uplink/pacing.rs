//! Keeps the datagrams of all connections together within the link's rate.
//!
//! The scheduler releases whole messages, and each connection sends them at its own rate, with parity
//! and retransmissions. The sum would overflow a router's short queue whenever several send at once.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use quinn::udp::Transmit;
use quinn::{AsyncUdpSocket, UdpPoller};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::net::udp::SocketLayer;
use crate::runtime::byte_rate_limit::ByteRateLimit;

/// A socket that is writable only while the datagrams of all sockets with `limit` are within it.
pub(super) struct PacedSocket {
    pub socket: Arc<dyn AsyncUdpSocket>,
    pub limit: Arc<ByteRateLimit>,
}

#[derive(Debug)]
struct PacedPoller {
    poller: Pin<Box<dyn UdpPoller>>,
    limit: Arc<ByteRateLimit>,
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
        Box::pin(PacedPoller { poller, limit: self.limit.clone(), timer: None })
    }
}

impl UdpPoller for PacedPoller {
    fn poll_writable(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if self.timer.is_none() {
            let ready_time = self.limit.charge_bytes(0);
            self.timer = (ready_time > Instant::now()).then(|| Box::pin(sleep_until(ready_time)));
        }
        if let Some(timer) = &mut self.timer {
            ready!(timer.as_mut().poll(context));
            self.timer = None;
        }
        self.poller.as_mut().poll_writable(context)
    }
}
