//! The format and the socket options of a connection between relays.
//!
//! A connection carries messages in one direction. After the TLS handshake the sender writes a
//! [`Hello`] and the receiver answers [`ACCEPTED`]. Each frame is a little-endian `u32` length and
//! a Borsh-encoded message; an empty frame is a heartbeat.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_protocol::CascadeId;
use qmix_protocol::message::{MAX_BULK_MESSAGE_BYTES, MAX_CONTROL_MESSAGE_BYTES};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

pub const HELLO_BYTES: usize = 5;
pub const ACCEPTED: u8 = 1;
pub const LENGTH_PREFIX_BYTES: usize = 4;
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Upper bound on the bulk connections from one member to another.
pub const MAX_POOL_SIZE: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Class {
    Control,
    Bulk,
}

impl Class {
    pub fn classify(message: &qmix_protocol::Message) -> Self {
        if message.is_bulk() { Self::Bulk } else { Self::Control }
    }

    pub fn get_max_message_bytes(self) -> usize {
        match self {
            Self::Control => MAX_CONTROL_MESSAGE_BYTES,
            Self::Bulk => MAX_BULK_MESSAGE_BYTES,
        }
    }
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub cascade: CascadeId,
    pub class: Class,
}

/// Makes the kernel report a dead connection, and tunes the connection for long links.
pub fn configure_socket(stream: &TcpStream, class: Class) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    // Closing discards unsent data, which the member sends again after `Input::Connected`.
    socket.set_linger(Some(Duration::ZERO))?;
    let keepalive = TcpKeepalive::new().with_time(Duration::from_secs(60));
    socket.set_tcp_keepalive(&keepalive.with_interval(Duration::from_secs(5)))?;
    #[cfg(target_os = "linux")]
    {
        let timeout_seconds = if class == Class::Control { 8 } else { 20 };
        socket.set_tcp_user_timeout(Some(Duration::from_secs(timeout_seconds)))?;
        // A stalled connection then holds little beyond its window; the others take the rest.
        socket.set_tcp_notsent_lowat(128 << 10)?;
        // BBR keeps its window across the idle time between batches, and CUBIC does not.
        if let Err(error) = socket.set_tcp_congestion(b"bbr") {
            static WARNING: std::sync::Once = std::sync::Once::new();
            WARNING.call_once(|| {
                tracing::warn!(
                    "cannot select BBR ({error}), so long links will be slower; load tcp_bbr and \
                     add bbr to net.ipv4.tcp_allowed_congestion_control"
                );
            });
        }
    }
    Ok(())
}
