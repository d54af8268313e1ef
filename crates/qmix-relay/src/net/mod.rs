//! Sockets and TLS for the HTTPS port and the peer port.

mod dual_stack;
pub(crate) mod eviction;
pub(crate) mod listener;
pub(crate) mod parity;
pub(crate) mod tls;
pub(crate) mod udp;
