//! Keeps the tunnels of a test network open, whose setup would otherwise add to a surge's latency.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::UdpSocket;
use tokio::time::interval;

/// Each machine sends one datagram per interval to each machine with which it may open a connection
/// under load. The relays of one cascade exchange heartbeats anyway.
pub struct Keepalive {
    pub(super) interval_seconds: NonZeroU32,
    /// A UDP port of the run on which nothing listens.
    pub(super) port: u16,
    /// Indexed by machine.
    pub(super) addresses: Vec<IpAddr>,
    pub(super) entry_machines: BTreeSet<usize>,
    pub(super) exit_machines: BTreeSet<usize>,
    pub(super) client_machines: BTreeSet<usize>,
}

impl Keepalive {
    /// Returns the machines after `machine` first, so that not all start with the same one.
    pub fn list_peers(&self, machine: usize) -> Vec<usize> {
        let Self { entry_machines, exit_machines, client_machines, .. } = self;
        let connects = |from, to| {
            let is_client = client_machines.contains(&from);
            (is_client && exit_machines.contains(&to))
                || ((is_client || entry_machines.contains(&from)) && entry_machines.contains(&to))
        };
        let others = (machine + 1..self.addresses.len()).chain(0..machine);
        others.filter(|&peer| connects(machine, peer) || connects(peer, machine)).collect()
    }

    /// Returns only after an error, or at once if `machine` has no peer.
    pub async fn send_datagrams(&self, machine: usize) -> Result<()> {
        let peers = self.list_peers(machine);
        let own_address: IpAddr = match self.addresses[machine] {
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let socket =
            UdpSocket::bind((own_address, 0)).await.context("cannot bind the keepalive socket")?;
        let period = Duration::from_secs(self.interval_seconds.get().into());
        let mut ticks = interval(period / peers.len().max(1) as u32);
        for &peer in peers.iter().cycle() {
            ticks.tick().await;
            // An unreachable machine is a fault of the scenario.
            socket.send_to(&[0], SocketAddr::new(self.addresses[peer], self.port)).await.ok();
        }
        Ok(())
    }
}
