//! Sockets, disks, threads and clocks around the qmix protocol.

pub mod config;
pub mod gateway;
mod handle;
pub mod hooks;
pub mod identity_file;

pub use config::RelayConfig;
pub use handle::{MemberHandle, RelayHandle};
