//! Sockets, disks, threads and clocks around the qmix protocol.

pub mod buckets;
pub mod config;
mod driver;
pub mod gateway;
mod gossip;
mod handle;
pub mod hooks;
pub mod identity_file;
mod invalid_state;
mod listener;
mod metrics;
pub mod monitoring;
mod overload;
pub mod process;
mod relay;
mod response_budget;
mod scope;
mod server;
mod services;
pub mod storage;
mod supervisor;
mod timestamps;
mod tls;
mod transport;

pub use config::RelayConfig;
pub use handle::{MemberHandle, RelayHandle};
pub use relay::{Relay, run_relay};

#[cfg(test)]
mod tests;
