//! Tests of real relays on loopback whose members are replaced by probes.

mod budgets;
#[cfg(target_os = "linux")]
mod connection_floods;
mod driver;
mod fixture;
mod gossip;
mod loss;
mod module_order;
mod monitoring;
mod overload;
mod peer;
mod peer_port;
mod server;
mod short_queues;
mod supervisor;
mod timestamps;
mod transport;
