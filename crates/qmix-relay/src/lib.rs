//! Sockets, disks, threads and clocks around the qmix protocol.

// These macros panic on a full or closed stream.
#![deny(clippy::print_stdout, clippy::print_stderr)]

pub mod buckets;
pub mod config;
mod driver;
mod gossip;
mod https;
pub mod monitoring;
mod net;
mod relay;
mod runtime;
pub mod storage;
mod supervisor;
mod transport;
mod uplink;

pub use config::{RelayConfig, identity_file};
pub use https::gateway;
pub use https::handshake::HealthAnswer;
pub use net::udp::{MIN_UDP_BUFFER_BYTES, UDP_BUFFER_BYTES, enlarge_udp_buffers};
pub use relay::environment::Environment;
pub use relay::handle::{MemberHandle, RelayHandle};
pub use relay::{Relay, build_router, run_relay};
pub use runtime::process;

#[cfg(test)]
mod tests;
