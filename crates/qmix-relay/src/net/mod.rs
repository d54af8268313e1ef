//! Sockets and TLS for the HTTPS port and the peer port.

pub(crate) mod listener;
pub(crate) mod tls;
pub(crate) mod udp;
