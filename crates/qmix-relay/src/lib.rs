//! Sockets, disks, threads and clocks around the qmix protocol.
//!
//! A module imports only modules from the rows below its own.
//!
//! | Module | Job |
//! |---|---|
//! | `relay` | The process: opens the ports and starts everything else |
//! | `supervisor` | Starts and stops members as the directory changes |
//! | `monitoring` | The routes for operators |
//! | `open_set` | Exchanges loads and votes with the members of other cascades |
//! | `https` | The HTTPS server, and the routes for sources |
//! | `handle` | The access of routes to running members |
//! | `gossip` | Spreads the directory |
//! | `driver` | Runs a member's state machine, and executes its actions |
//! | `transport` | The links between members, and each peer's budget |
//! | `services` | The parts that all members of a relay share |
//! | `config` | The configuration file and the identity key |
//! | `removed_entries` | Settles pending tips of removed cascades |
//! | `buckets` | An exit member's store, and the routes for newsrooms |
//! | `storage` | Records, secrets and blobs on the disk |
//! | `uplink` | The scheduler for all outgoing bytes |
//! | `net` | Sockets and TLS |
//! | `input_queue` | The queue in front of a member's thread |
//! | `metrics` | Counters |
//! | `runtime` | The lifetime of tasks and threads, and rate limits |

// These macros panic on a full or closed stream.
#![deny(clippy::print_stdout, clippy::print_stderr)]

pub mod buckets;
pub mod config;
mod driver;
mod gossip;
mod handle;
mod https;
mod input_queue;
mod metrics;
pub mod monitoring;
mod net;
mod open_set;
mod relay;
mod removed_entries;
mod runtime;
mod services;
pub mod storage;
mod supervisor;
mod transport;
mod uplink;

pub use config::{RelayConfig, identity_file};
pub use handle::{MemberHandle, RelayHandle};
pub use https::gateway;
pub use https::handshake::HealthAnswer;
pub use net::listener::{accept_connections, bind_listener};
pub use net::threads::LinkThreads;
pub use net::udp::{MIN_UDP_BUFFER_BYTES, UDP_BUFFER_BYTES, enlarge_udp_buffers};
pub use relay::environment::Environment;
pub use relay::{Relay, build_router, run_relay};
pub use runtime::process;

#[cfg(test)]
mod tests;
