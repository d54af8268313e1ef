//! Listening sockets and TLS, shared by the HTTPS port and the peer port.

pub(crate) mod listener;
pub(crate) mod tls;
