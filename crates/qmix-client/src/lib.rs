//! Source and newsroom clients of qmix.

pub mod connection;
pub mod tls;
