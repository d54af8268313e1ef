//! Generation of a development network's identities, directory and configuration files.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use qmix_client::config::{ClientConfig, DirectoryLocation};
use qmix_client::files::write_public_file;
use qmix_crypto::{Digest, IdentitySecret, LayerLayout, hash_value};
use qmix_netem::LinkSettings;
use qmix_newsroom::NewsroomKey;
use qmix_protocol::directory::{
    Authorities, Cascade, CascadeState, Directory, Mailbox, MailboxState, Parameters,
    RelayDescriptor, SignedDirectory,
};
use qmix_protocol::ids::{BucketIndex, CascadeId};
use qmix_relay::RelayConfig;
use qmix_relay::config::{ArchiveConfig, DEFAULT_BANDWIDTH_MBIT};
use qmix_relay::identity_file::write_identity_file;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::RelayFile;

/// Mailboxes with consecutive indexes share a bucket.
pub const MAILBOXES_PER_BUCKET: u32 = 8;
/// Outgoing connections take their ports from above this range, so none can occupy the port of a
/// relay that is down. Some systems start at 16,384.
const LOOPBACK_PORTS: std::ops::Range<u16> = 8192..16_384;
const PORT_SLOT_SIZE: usize = 64;
/// Relays that share a machine get this many threads per core between them.
const THREADS_PER_CORE: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RelayId {
    pub cascade: u32,
    pub group: u8,
    pub member: u8,
}

impl fmt::Display for RelayId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "relay-{}-{}-{}", self.cascade, self.group, self.member)
    }
}

impl RelayId {
    pub fn get_config_path(self, root: &Path) -> PathBuf {
        self.get_path(root, "relay.toml")
    }

    pub fn get_data_directory(self, root: &Path) -> PathBuf {
        self.get_path(root, "data")
    }

    pub fn get_log_path(self, root: &Path) -> PathBuf {
        self.get_path(root, "relay.log")
    }

    fn get_path(self, root: &Path, name: &str) -> PathBuf {
        root.join("relays").join(self.to_string()).join(name)
    }
}

/// Equal specifications give equal keys and link delays. Layer keys come from the key ceremony.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NetworkSpec {
    pub seed: Digest,
    pub cascade_count: u32,
    /// The last this many cascades are in reserve.
    #[serde(default)]
    pub reserve_count: u32,
    /// The `packet_bytes` of each cascade of large packets. These follow the `cascade_count` others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub large_packet_bytes: Vec<u32>,
    pub group_count: u8,
    pub group_size: u8,
    pub mailbox_count: u32,
    /// Gives each relay an archive with this quota, beside its data directory.
    pub bucket_quota_bytes: Option<u64>,
    /// The `bandwidth_mbit` of each relay outside `links.member_links`, if it is not the default.
    pub bandwidth_mbit: Option<NonZeroU32>,
    pub parameters: Parameters,
    pub links: Option<LinkSpec>,
}

/// [`LinkSettings`] describes the fields without a comment.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LinkSpec {
    /// Inclusive bounds of each link's one-way delay.
    pub delay_ms: [u32; 2],
    pub jitter_ms: u32,
    pub bandwidth_mbit: Option<NonZeroU32>,
    pub queue_ms: Option<u32>,
    pub mtu: Option<u16>,
    pub loss_percent: f64,
    pub loss_burst_count: Option<NonZeroU32>,
    pub reorder_percent: f64,
    pub reorder_delay_ms: u32,
    /// Exceptions to `bandwidth_mbit`. The last entry for a member applies.
    pub member_links: Vec<MemberLink>,
}

/// The link of one member of every cascade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberLink {
    pub group: u8,
    pub member: u8,
    pub bandwidth_mbit: NonZeroU32,
}

impl LinkSpec {
    /// Returns the bandwidth of `relay`, if it is in `member_links`.
    pub fn find_member_bandwidth_mbit(&self, relay: RelayId) -> Option<NonZeroU32> {
        let is_own = |link: &&MemberLink| (link.group, link.member) == (relay.group, relay.member);
        self.member_links.iter().rfind(is_own).map(|link| link.bandwidth_mbit)
    }
}

impl NetworkSpec {
    /// Returns one cascade with production parameters and a random seed.
    pub fn generate_default() -> Self {
        let (parameters, layout) =
            (Parameters::default(), LayerLayout::new(2).expect("f may be 2"));
        let admission_rate = parameters.derive_admission_rate(layout, DEFAULT_BANDWIDTH_MBIT.get());
        Self {
            seed: Digest(rand::random()),
            cascade_count: 1,
            reserve_count: 0,
            large_packet_bytes: Vec::new(),
            group_count: 3,
            group_size: 7,
            mailbox_count: 16,
            parameters: Parameters { admission_rate, ..parameters },
            bucket_quota_bytes: None,
            bandwidth_mbit: None,
            links: None,
        }
    }

    fn count_cascades(&self) -> u32 {
        self.cascade_count + self.large_packet_bytes.len() as u32
    }

    fn build_parameters(&self, cascade: u32) -> Parameters {
        let parameters = self.parameters.clone();
        match cascade.checked_sub(self.cascade_count) {
            Some(index) => parameters.with_large_packets(self.large_packet_bytes[index as usize]),
            None => parameters,
        }
    }

    /// Returns the relays in ascending order.
    pub fn list_relays(&self) -> Vec<RelayId> {
        let groups = (0..self.count_cascades())
            .flat_map(|cascade| (0..self.group_count).map(move |group| (cascade, group)));
        groups.flat_map(|(cascade, group)| self.list_members(cascade, group)).collect()
    }

    fn list_members(&self, cascade: u32, group: u8) -> impl Iterator<Item = RelayId> + use<> {
        (0..self.group_size).map(move |member| RelayId { cascade, group, member })
    }

    /// Returns the bandwidth that `relay` declares.
    pub fn get_bandwidth_mbit(&self, relay: RelayId) -> NonZeroU32 {
        let own_mbit =
            self.links.as_ref().and_then(|links| links.find_member_bandwidth_mbit(relay));
        own_mbit.or(self.bandwidth_mbit).unwrap_or(DEFAULT_BANDWIDTH_MBIT)
    }

    pub fn derive_identity(&self, relay: RelayId) -> IdentitySecret {
        let input = (self.seed, relay.to_string());
        IdentitySecret::from_seed(hash_value("qmix/devnet/identity", &input).0)
    }

    pub fn derive_authority(&self) -> IdentitySecret {
        IdentitySecret::from_seed(hash_value("qmix/devnet/authority", &self.seed).0)
    }

    pub fn derive_newsroom_key(&self, mailbox: u32) -> NewsroomKey {
        NewsroomKey::from_seed(hash_value("qmix/devnet/newsroom", &(self.seed, mailbox)).0)
    }

    fn build_authorities(&self) -> Authorities {
        let network = hash_value("qmix/devnet/network", &self.seed);
        Authorities { network, keys: vec![(&self.derive_authority()).into()], threshold: 1 }
    }

    /// `addresses` has each relay's peer address. Its HTTPS interface is on the next port.
    pub fn build_directory(&self, addresses: &BTreeMap<RelayId, SocketAddr>) -> Directory {
        let describe_relay = |relay: RelayId| RelayDescriptor {
            name: relay.to_string(),
            identity: self.derive_identity(relay).get_public(),
            peer_address: addresses[&relay].to_string(),
            public_address: get_public_address(addresses[&relay]).to_string(),
            bandwidth_mbit: Some(self.get_bandwidth_mbit(relay)),
        };
        let build_cascade = |cascade| Cascade {
            id: CascadeId(cascade),
            state: match (1..=self.reserve_count)
                .contains(&self.cascade_count.saturating_sub(cascade))
            {
                true => CascadeState::Reserve,
                false => CascadeState::Active,
            },
            parameters: self.build_parameters(cascade),
            groups: (0..self.group_count)
                .map(|group| self.list_members(cascade, group).map(describe_relay).collect())
                .collect(),
        };
        let build_mailbox = |mailbox| {
            let public_key = self.derive_newsroom_key(mailbox).get_public();
            Mailbox {
                name: get_mailbox_name(mailbox),
                bucket: BucketIndex(mailbox / MAILBOXES_PER_BUCKET),
                sealing_key: public_key.sealing_key,
                acknowledgement_key: public_key.acknowledgement_key,
                added_version: 0,
                state: MailboxState::Open,
                seal_version: public_key.seal_version,
                is_closed_by_replacement: false,
            }
        };
        let mut directory = Directory {
            network: self.build_authorities().network,
            version: 1,
            cascades: (0..self.count_cascades()).into_par_iter().map(build_cascade).collect(),
            bucket_count: self.mailbox_count.div_ceil(MAILBOXES_PER_BUCKET),
            mailboxes: (0..self.mailbox_count).into_par_iter().map(build_mailbox).collect(),
            ..Directory::default()
        };
        directory.update_reply_cascades();
        directory
    }

    /// Writes the directory, `client.toml`, and the files of `local_relays` under `root`, and
    /// returns the client configuration. Files that exist are kept.
    pub fn write_files(
        &self,
        root: &Path,
        addresses: &BTreeMap<RelayId, SocketAddr>,
        local_relays: &[RelayId],
    ) -> Result<ClientConfig> {
        create_if_missing(&root.join("directory.bin"), |path| {
            let mut directory = SignedDirectory::new(self.build_directory(addresses));
            directory.sign(&self.derive_authority())?;
            crate::authority::write_mirror_files(path, directory.encode().into())
        })?;
        let authorities = self.build_authorities();
        let build_client_config = |directory_path: &str| {
            ClientConfig::new(DirectoryLocation::Path(directory_path.into()), authorities.clone())
        };
        let core_count = std::thread::available_parallelism()?.get();
        let thread_count = (THREADS_PER_CORE * core_count).div_ceil(local_relays.len().max(1));
        local_relays.par_iter().try_for_each(|&relay| {
            let config = RelayConfig {
                identity_key_file: "identity.key".into(),
                data_directory: "data".into(),
                peer_listen_address: get_listen_address(addresses[&relay]),
                public_listen_address: get_listen_address(get_public_address(addresses[&relay])),
                thread_count: NonZeroUsize::new(thread_count.min(core_count)),
                bandwidth_mbit: self.get_bandwidth_mbit(relay),
                network: build_client_config("../../directory.bin"),
                retention_hours: None,
                archive: self.bucket_quota_bytes.map(|bucket_quota_bytes| ArchiveConfig {
                    location: "archive".into(),
                    bucket_quota_bytes,
                }),
            };
            let link_delay = self.links.as_ref().map(|links| self.build_link_delay(relay, links));
            let file = RelayFile { config, link_delay };
            create_if_missing(&relay.get_config_path(root), |path| file.save(path))?;
            create_if_missing(&relay.get_path(root, "identity.key"), |path| {
                write_identity_file(path, &self.derive_identity(relay))
            })
        })?;
        let client_path = root.join("client.toml");
        create_if_missing(&client_path, |path| {
            Ok(write_public_file(path, build_client_config("directory.bin").to_toml()?.as_bytes())?)
        })?;
        Ok(ClientConfig::load(&client_path)?)
    }

    /// Writes each missing `root/mailboxes/<name>.key`.
    pub fn write_newsroom_keys(&self, root: &Path) -> Result<()> {
        (0..self.mailbox_count).into_par_iter().try_for_each(|mailbox| {
            let path = root.join("mailboxes").join(get_mailbox_name(mailbox) + ".key");
            create_if_missing(&path, |path| Ok(self.derive_newsroom_key(mailbox).save(path)?))
        })
    }

    /// A link has the same delay in both directions.
    fn build_link_delay(&self, relay: RelayId, links: &LinkSpec) -> LinkSettings {
        let [min_delay, max_delay] = links.delay_ms.map(u64::from);
        let draw_delay = |peer: RelayId| {
            let link = (self.seed, relay.min(peer).to_string(), relay.max(peer).to_string());
            let digest = hash_value("qmix/devnet/link", &link).0;
            let draw = u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"));
            (peer.to_string(), (min_delay + draw % (max_delay - min_delay + 1)) as u32)
        };
        let peers = (0..self.group_count).flat_map(|group| self.list_members(relay.cascade, group));
        LinkSettings {
            jitter_ms: links.jitter_ms,
            bandwidth_mbit: links.find_member_bandwidth_mbit(relay).or(links.bandwidth_mbit),
            queue_ms: links.queue_ms,
            mtu: links.mtu,
            loss_percent: links.loss_percent,
            loss_burst_count: links.loss_burst_count,
            reorder_percent: links.reorder_percent,
            reorder_delay_ms: links.reorder_delay_ms,
            delay_ms: peers.filter(|&peer| peer != relay).map(draw_delay).collect(),
        }
    }

    /// Returns the first of two consecutive free loopback ports per relay. No other call returns
    /// that port until this process exits, even while the relays are down.
    pub fn reserve_ports(&self) -> Result<u16> {
        let port_count = 2
            * self.count_cascades() as usize
            * usize::from(self.group_count)
            * usize::from(self.group_size);
        let bind_udp = |port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port));
        let is_free = |port| {
            bind_udp(port).is_ok() && TcpListener::bind((Ipv4Addr::LOCALHOST, port + 1)).is_ok()
        };
        let slot_size = port_count.next_multiple_of(PORT_SLOT_SIZE);
        let slot_count = LOOPBACK_PORTS.len() / slot_size;
        // The first slot varies, so that the ports of a stopped devnet usually stay free.
        for slot in (std::process::id() as usize..).take(slot_count) {
            let first_port = LOOPBACK_PORTS.start + (slot % slot_count * slot_size) as u16;
            // A public port uses only TCP, so the UDP port of the same number can lock the slot.
            if let Ok(lock) = bind_udp(first_port + 1)
                && (first_port..).take(port_count).step_by(2).all(is_free)
            {
                std::mem::forget(lock);
                return Ok(first_port);
            }
        }
        bail!("{LOOPBACK_PORTS:?} has no {port_count} consecutive free ports")
    }

    pub fn assign_loopback_addresses(&self, first_port: u16) -> BTreeMap<RelayId, SocketAddr> {
        let addresses = (first_port..).step_by(2).map(|port| (Ipv4Addr::LOCALHOST, port).into());
        self.list_relays().into_iter().zip(addresses).collect()
    }
}

pub fn get_mailbox_name(mailbox: u32) -> String {
    format!("newsroom-{mailbox}")
}

fn get_public_address(peer_address: SocketAddr) -> SocketAddr {
    SocketAddr::new(peer_address.ip(), peer_address.port() + 1)
}

/// An address other than a loopback address may be translated, so it is not bound directly.
fn get_listen_address(address: SocketAddr) -> SocketAddr {
    match address {
        SocketAddr::V4(_) if !address.ip().is_loopback() => {
            (Ipv4Addr::UNSPECIFIED, address.port()).into()
        }
        _ => address,
    }
}

fn create_if_missing(path: &Path, create: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    if path.exists() {
        return Ok(());
    }
    let parent = qmix_client::files::get_parent_directory(path);
    std::fs::create_dir_all(parent)
        .with_context(|| format!("cannot create {}", parent.display()))?;
    create(path)
}
