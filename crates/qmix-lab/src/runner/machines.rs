//! The machines file, and the assignment of relays, sources and newsrooms to machines.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::num::NonZeroU32;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use qmix::devnet::network::MAILBOXES_PER_BUCKET;
use qmix::devnet::{LinkSpec, NetworkSpec, RelayId};
use qmix_crypto::hash_value;
use serde::{Deserialize, Serialize};

use super::keepalive::Keepalive;
use crate::report::DelayModel;
use crate::scenario::{MemberSelector, Scenario};
use crate::workload::PlannedTip;

const DEFAULT_FIRST_PORT: u16 = 7000;
const PORT_LIMIT: usize = 16_384;
/// The relative processor time of an entry or exit relay, which also serves clients, and of any other.
const PUBLIC_RELAY_COST: u32 = 5;
const MIDDLE_RELAY_COST: u32 = 3;
/// On one machine, the busiest source connects from this address, so that relays can censor it.
const BUSIEST_SOURCE_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MachinesFile {
    pub delay_model: DelayModel,
    /// Each machine's relays take two ports each from here on.
    pub first_port: Option<u16>,
    /// For tunnels that close when they are idle, and delay the next packet. See [`Keepalive`].
    pub keepalive_seconds: Option<NonZeroU32>,
    pub machines: Vec<Machine>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    /// An IP address or a host name.
    pub address: String,
    pub site: String,
    pub role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Relays,
    /// Both sources and newsrooms.
    Clients,
    Sources,
    Newsrooms,
}

/// What each machine runs.
pub struct Placement {
    pub spec: NetworkSpec,
    pub delay_model: DelayModel,
    /// Whether all machines are processes on this one.
    pub is_local: bool,
    pub machine_count: usize,
    pub relay_addresses: BTreeMap<RelayId, SocketAddr>,
    pub relay_machines: BTreeMap<RelayId, usize>,
    pub client_machines: Vec<usize>,
    pub clients: ClientAssignment,
    /// The site of each machine.
    pub sites: Vec<String>,
    /// The address from which source 0 connects.
    pub busiest_source_address: IpAddr,
    pub keepalive: Option<Keepalive>,
}

/// The machine of each source and newsroom.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClientAssignment {
    /// `None` starts a tip in its newsroom's process, which then knows whether to wait for it.
    source_machines: Option<Vec<usize>>,
    newsroom_machines: Vec<usize>,
    /// The newsrooms of later mailboxes share one download for each bucket.
    unshared_mailbox_count: u32,
}

impl Placement {
    /// Puts the relays on machine 0, on loopback ports from `first_port` or on free ones. Each
    /// client process counts as a further machine.
    pub fn place_locally(
        scenario: &Scenario,
        first_port: Option<u16>,
        process_count: usize,
    ) -> Result<Self> {
        let client_machines = (1..=process_count).collect();
        let mut placement =
            Self::new(scenario, DelayModel::Stream, 1 + process_count, client_machines);
        placement.is_local = true;
        let spec = &placement.spec;
        let first_port = first_port.map_or_else(|| spec.reserve_ports(), Ok)?;
        placement.relay_addresses = spec.assign_loopback_addresses(first_port);
        placement.relay_machines = spec.list_relays().into_iter().map(|relay| (relay, 0)).collect();
        Ok(placement)
    }

    pub fn load(scenario: &Scenario, path: &Path) -> Result<Self> {
        Self::place_on_machines(scenario, &qmix_client::files::read_toml(path)?)
            .with_context(|| format!("cannot place the scenario on {}", path.display()))
    }

    /// Puts each member of a group at a different site, on that site's least loaded machine.
    pub fn place_on_machines(scenario: &Scenario, file: &MachinesFile) -> Result<Self> {
        let list_machines = |roles: &[Role]| -> Vec<usize> {
            (0..file.machines.len())
                .filter(|&index| roles.contains(&file.machines[index].role))
                .collect()
        };
        let client_machines = list_machines(&[Role::Clients, Role::Sources, Role::Newsrooms]);
        let mut placement =
            Self::new(scenario, file.delay_model, file.machines.len(), client_machines);
        placement.sites = file.machines.iter().map(|machine| machine.site.clone()).collect();
        let source_machines = list_machines(&[Role::Clients, Role::Sources]);
        placement.clients.newsroom_machines = list_machines(&[Role::Clients, Role::Newsrooms]);
        let first_client =
            *source_machines.first().context("0 machines have role \"clients\" or \"sources\"")?;
        placement.clients.source_machines = Some(source_machines);
        ensure!(
            !placement.clients.newsroom_machines.is_empty(),
            "0 machines have role \"clients\" or \"newsrooms\""
        );
        let addresses: Vec<_> = file.machines.iter().map(resolve_address).collect::<Result<_>>()?;
        if !addresses[first_client].is_loopback() {
            placement.busiest_source_address = addresses[first_client];
        }

        let mut sites = BTreeMap::<_, Vec<_>>::new();
        for index in list_machines(&[Role::Relays]) {
            sites.entry(&file.machines[index].site).or_default().push(index);
        }
        let sites: Vec<_> = sites.into_values().collect();
        let group_size = usize::from(scenario.topology.group_size);
        ensure!(
            sites.len() >= group_size,
            "machines with role \"relays\" are at {} sites, and group_size {group_size} needs as many",
            sites.len()
        );
        let selectors = scenario.faults.iter().flat_map(|fault| &fault.members);
        ensure!(
            sites.len() == group_size
                || !selectors.into_iter().any(|item| matches!(item, MemberSelector::Site(_))),
            "machines with role \"relays\" are at {} sites, and members \"site:N\" need exactly group_size {group_size}",
            sites.len()
        );
        let exit_group = scenario.topology.groups_per_cascade - 1;
        let get_cost = |relay: &RelayId| match relay.group == 0 || relay.group == exit_group {
            true => PUBLIC_RELAY_COST,
            false => MIDDLE_RELAY_COST,
        };
        let mut machine_relays = vec![Vec::new(); file.machines.len()];
        let mut next_ports = BTreeMap::new();
        let mut relays = placement.spec.list_relays();
        relays.sort_by_key(|relay| (Reverse(get_cost(relay)), relay.group));
        for relay in relays {
            let offset = scenario.topology.get_site_offset(relay.cascade, relay.group);
            let site = &sites[(offset + usize::from(relay.member)) % sites.len()];
            // Two relays of a cascade on one machine would have a link without delay.
            let rank_machine = |&&machine: &&usize| {
                let others: &[RelayId] = &machine_relays[machine];
                let has_cascade = others.iter().any(|other| other.cascade == relay.cascade);
                (others.iter().map(get_cost).sum::<u32>(), has_cascade)
            };
            let machine = *site.iter().min_by_key(rank_machine).expect("a site has a machine");
            machine_relays[machine].push(relay);
            let port = (next_ports.entry(addresses[machine]))
                .or_insert(usize::from(file.first_port.unwrap_or(DEFAULT_FIRST_PORT)));
            ensure!(*port + 2 <= PORT_LIMIT, "machine {machine} needs ports from {PORT_LIMIT} up");
            placement.relay_addresses.insert(relay, (addresses[machine], *port as u16).into());
            placement.relay_machines.insert(relay, machine);
            *port += 2;
        }
        let list_hosts = |group| {
            let relays =
                placement.relay_machines.iter().filter(move |(relay, _)| relay.group == group);
            relays.map(|(_, &machine)| machine).collect()
        };
        placement.keepalive = file.keepalive_seconds.map(|interval_seconds| Keepalive {
            interval_seconds,
            // A public port uses only TCP.
            port: file.first_port.unwrap_or(DEFAULT_FIRST_PORT) + 1,
            addresses,
            entry_machines: list_hosts(0),
            exit_machines: list_hosts(exit_group),
            client_machines: placement.client_machines.iter().copied().collect(),
        });
        Ok(placement)
    }

    /// Returns a placement without relays.
    fn new(
        scenario: &Scenario,
        delay_model: DelayModel,
        machine_count: usize,
        client_machines: Vec<usize>,
    ) -> Self {
        let Scenario { topology, network, traffic, .. } = scenario;
        let mut links = network.build_link_spec(topology);
        if delay_model == DelayModel::Packet {
            (links.delay_ms, links.jitter_ms) = Default::default();
        }
        let spec = NetworkSpec {
            seed: hash_value("qmix/lab/network", &scenario.seed),
            cascade_count: topology.cascades,
            reserve_count: topology.reserve_cascades,
            large_packet_bytes: Vec::new(),
            group_count: topology.groups_per_cascade,
            group_size: topology.group_size,
            mailbox_count: traffic.mailboxes,
            bucket_quota_bytes: topology.bucket_quota_bytes,
            parameters: scenario.parameters.clone(),
            bandwidth_mbit: Some(network.get_declared_bandwidth_mbit()),
            links: (links != LinkSpec::default()).then_some(links),
        };
        Self {
            spec,
            delay_model,
            is_local: false,
            machine_count,
            relay_addresses: BTreeMap::new(),
            relay_machines: BTreeMap::new(),
            clients: ClientAssignment {
                source_machines: None,
                newsroom_machines: client_machines.clone(),
                unshared_mailbox_count: match traffic.share_bucket_downloads {
                    true => traffic.unshared_mailboxes,
                    false => traffic.mailboxes,
                },
            },
            sites: vec!["local".into(); machine_count],
            client_machines,
            keepalive: None,
            busiest_source_address: BUSIEST_SOURCE_ADDRESS.into(),
        }
    }

    pub fn list_relays(&self, machine: usize) -> Vec<RelayId> {
        let relays = self.relay_machines.iter().filter(|&(_, &owner)| owner == machine);
        relays.map(|(&relay, _)| relay).collect()
    }
}

impl ClientAssignment {
    /// Source 0 is on the first source machine, and other tips are spread evenly.
    pub fn get_source_machine(&self, tip: &PlannedTip) -> usize {
        let Some(machines) = &self.source_machines else {
            return self.get_newsroom_machine(tip.mailbox);
        };
        let number = if tip.source == 0 { 0 } else { tip.index as usize };
        machines[number % machines.len()]
    }

    /// Returns how many of `total_count` pages, which go to the source machines in turn, are on `machine`.
    pub fn count_local_pages(&self, machine: usize, total_count: usize) -> usize {
        let machines = self.source_machines.as_ref().unwrap_or(&self.newsroom_machines);
        let index = machines.iter().position(|&item| item == machine);
        index.map_or(0, |index| total_count.saturating_sub(index).div_ceil(machines.len()))
    }

    /// Returns the index of the download that serves `mailbox`. It never decreases with `mailbox`.
    pub fn get_follower_index(&self, mailbox: u32) -> u32 {
        let count = self.unshared_mailbox_count;
        match mailbox < count {
            true => mailbox,
            false => count + mailbox / MAILBOXES_PER_BUCKET - count / MAILBOXES_PER_BUCKET,
        }
    }

    pub fn get_newsroom_machine(&self, mailbox: u32) -> usize {
        let number = self.get_follower_index(mailbox) as usize;
        self.newsroom_machines[number % self.newsroom_machines.len()]
    }
}

fn resolve_address(machine: &Machine) -> Result<IpAddr> {
    let context = || format!("cannot resolve address {:?}", machine.address);
    let addresses = (machine.address.as_str(), 0).to_socket_addrs().with_context(context)?;
    addresses
        .map(|address| address.ip())
        .min_by_key(|ip| (ip.is_loopback(), *ip))
        .with_context(context)
}
