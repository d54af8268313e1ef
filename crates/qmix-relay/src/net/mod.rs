//! Sockets and TLS for the HTTPS port and the peer port.

pub(crate) mod batching;
mod dual_stack;
pub(crate) mod eviction;
pub(crate) mod listener;
#[cfg(test)]
pub mod memory_socket;
pub(crate) mod parity;
pub(crate) mod threads;
pub(crate) mod tls;
pub(crate) mod udp;

/// Returns the time in the type that quinn uses, from Tokio's clock, which a test can pause.
pub fn get_time() -> std::time::Instant {
    tokio::time::Instant::now().into_std()
}
