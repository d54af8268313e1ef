//! The signed part of a directory file. See `docs/protocol.md`.
//!
//! Formats 1 and 2 lack the extension. They are read, but no longer written. Format 4 appends the
//! ended cascades, and is written only if there are any, as release 0.4 requires.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;
use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};

use super::list_limits::{NamedValues, decode_authority_sets, decode_cascade_items};
use super::{
    AuthoritySet, Cascade, CascadeState, Directory, Mailbox, MailboxState, Parameters,
    RemovedCascade, ReplyCascade,
};
use crate::encoding::encode;
use crate::ids::CascadeId;

pub(super) const FORMAT_VERSION: u8 = 4;
/// The bit of a seal version that holds `is_closed_by_replacement`.
const REPLACEMENT_FLAG: u8 = 0x80;
const BRIDGE_NAME_PREFIX: &str = "bridge.";
const RESUMED_REPLIES_NAME: &str = "resumed_replies";
/// The named value that turns a standby cascade into a reserve cascade.
const RESERVE_NAME: &str = "reserve";
/// A cascade of large packets is stored as on standby, so that sources of release 0.4 skip it. These
/// named values give it another state.
const LARGE_STATE_NAMES: [(CascadeState, &str); 2] =
    [(CascadeState::Active, "large_active"), (CascadeState::Draining, "large_draining")];

#[derive(BorshSerialize, BorshDeserialize)]
enum StoredState {
    Active,
    Standby,
    Draining,
}

impl BorshSerialize for CascadeState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Active => StoredState::Active,
            Self::Standby | Self::Reserve => StoredState::Standby,
            Self::Draining => StoredState::Draining,
        }
        .serialize(writer)
    }
}

impl BorshDeserialize for CascadeState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match StoredState::deserialize_reader(reader)? {
            StoredState::Active => Self::Active,
            StoredState::Standby => Self::Standby,
            StoredState::Draining => Self::Draining,
        })
    }
}

/// The fields that format 3 appends.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Extension {
    #[borsh(deserialize_with = "decode_cascade_items")]
    named_parameters: Vec<NamedValues>,
    /// One item per mailbox.
    seal_versions: Vec<u8>,
    removed_cascades: Vec<RemovedCascade>,
    #[borsh(deserialize_with = "decode_authority_sets")]
    authority_sets: Vec<AuthoritySet>,
    reply_cascades: Vec<ReplyCascade>,
}

impl Directory {
    pub(super) fn get_format_version(&self) -> u8 {
        if self.ended_cascades.is_empty() { 3 } else { FORMAT_VERSION }
    }

    pub(super) fn encode_body(&self) -> Vec<u8> {
        let Self {
            network,
            version,
            cascades,
            bucket_count,
            mailboxes,
            removed_cascades,
            authority_sets,
            reply_cascades,
            resumed_reply_cascade,
            ended_cascades,
            bridge_addresses,
        } = self;
        let collect_values =
            |cascade| NamedValues(collect_stored_values(cascade, removed_cascades));
        let mut named_parameters = Vec::from_iter(cascades.iter().map(collect_values));
        if let Some(values) = named_parameters.first_mut() {
            values.0.extend(resumed_reply_cascade.map(|id| (RESUMED_REPLIES_NAME.into(), id.0)));
            values
                .0
                .extend(bridge_addresses.iter().map(|address| (format_bridge_name(address), 1)));
        }
        let extension = Extension {
            named_parameters,
            seal_versions: mailboxes.iter().map(encode_seal_version).collect(),
            removed_cascades: removed_cascades.clone(),
            authority_sets: authority_sets.clone(),
            reply_cascades: reply_cascades.clone(),
        };
        let mut cascades = cascades.clone();
        for cascade in cascades.iter_mut().filter(|cascade| cascade.has_large_packets()) {
            cascade.state = CascadeState::Standby;
        }
        let mut body = encode(&(network, version, cascades, bucket_count, mailboxes, extension));
        if self.get_format_version() == 4 {
            body.extend(encode(ended_cascades));
        }
        body
    }

    /// Advances `input` past the body. Also returns whether it has named values that this program lacks.
    pub(super) fn decode_body(format_version: u8, input: &mut &[u8]) -> io::Result<(Self, bool)> {
        let (network, version) = BorshDeserialize::deserialize(input)?;
        let cascades = decode_cascade_items(input)?;
        let (bucket_count, mailboxes) = BorshDeserialize::deserialize(input)?;
        let has_extension = format_version >= 3;
        let Extension {
            mut named_parameters,
            seal_versions,
            removed_cascades,
            authority_sets,
            reply_cascades,
        } = if has_extension { Extension::deserialize(input)? } else { Extension::default() };
        let ended_cascades =
            if format_version == 4 { Vec::deserialize(input)? } else { Vec::new() };
        let resumed_reply_cascade = (named_parameters.first_mut())
            .and_then(|values| values.0.remove(RESUMED_REPLIES_NAME))
            .map(CascadeId);
        let bridge_addresses = named_parameters.first_mut().map(take_bridges).unwrap_or_default();
        let mut directory = Self {
            network,
            version,
            cascades,
            bucket_count,
            mailboxes,
            removed_cascades,
            authority_sets,
            reply_cascades,
            resumed_reply_cascade,
            ended_cascades,
            bridge_addresses,
        };
        for (index, cascade) in directory.cascades.iter_mut().enumerate() {
            take_stored_values(
                cascade,
                &mut named_parameters.get_mut(index).unwrap_or(&mut NamedValues::default()).0,
            );
        }
        let ids = directory.cascades.iter().map(|cascade| cascade.id);
        let mut values_by_id = BTreeMap::from_iter(ids.zip(&mut named_parameters));
        for removed in &mut directory.removed_cascades {
            let values = values_by_id.get_mut(&removed.custodian);
            removed.undrained_version =
                values.and_then(|values| values.0.remove(&format_undrained_name(removed)));
        }
        for (index, mailbox) in directory.mailboxes.iter_mut().enumerate() {
            let byte = seal_versions.get(index).copied().unwrap_or(1);
            mailbox.seal_version = byte & !REPLACEMENT_FLAG;
            mailbox.is_closed_by_replacement = byte & REPLACEMENT_FLAG != 0;
        }
        let matches_format = if has_extension {
            named_parameters.len() == directory.cascades.len()
                && seal_versions.len() == directory.mailboxes.len()
                && format_version == directory.get_format_version()
        } else {
            let has_closed =
                directory.mailboxes.iter().any(|item| item.state == MailboxState::Closed);
            format_version == 1 + u8::from(has_closed)
        };
        let has_unknown_values = named_parameters.iter().any(|values| !values.0.is_empty());
        matches_format.then_some((directory, has_unknown_values)).ok_or_else(|| {
            io::Error::other(format!("the content does not have format version {format_version}"))
        })
    }
}

fn encode_seal_version(mailbox: &Mailbox) -> u8 {
    mailbox.seal_version | if mailbox.is_closed_by_replacement { REPLACEMENT_FLAG } else { 0 }
}

fn collect_named_values(parameters: &Parameters) -> BTreeMap<String, u32> {
    parameters.clone().list_named_fields().map(|(name, value)| (name.to_owned(), *value)).collect()
}

/// Returns the named parameters of a file that does not list them.
fn collect_implied_values() -> BTreeMap<String, u32> {
    collect_named_values(&Parameters { layer_order: 1, ..Parameters::default() })
}

/// The name under which a `layer_order` above 2 is stored. Release 0.4 refuses a directory
/// with such a `layer_order`, although only the members of that cascade need it.
const LATER_LAYER_ORDER_NAME: &str = "later_layer_order";

/// Members are numbered through all groups, entry group first.
fn format_bandwidth_name(member_index: usize) -> String {
    format!("bandwidth_mbit.{member_index}")
}

fn format_bridge_name(address: &IpAddr) -> String {
    format!("{BRIDGE_NAME_PREFIX}{address}")
}

fn take_bridges(values: &mut NamedValues) -> BTreeSet<IpAddr> {
    let parse_name = |name: &String| name.strip_prefix(BRIDGE_NAME_PREFIX)?.parse().ok();
    let mut addresses = BTreeSet::from_iter(values.0.keys().filter_map(parse_name));
    addresses.retain(|address| values.0.remove(&format_bridge_name(address)).is_some());
    addresses
}

fn format_undrained_name(removed: &RemovedCascade) -> String {
    format!("undrained.{}", removed.id)
}

fn collect_stored_values(
    cascade: &Cascade,
    removed_cascades: &[RemovedCascade],
) -> BTreeMap<String, u32> {
    let implied_values = collect_implied_values();
    let mut values = collect_named_values(&cascade.parameters);
    values.retain(|name, value| *value != implied_values[name]);
    if cascade.parameters.layer_order > 2 {
        let order = values.remove("layer_order");
        values.extend(order.map(|order| (LATER_LAYER_ORDER_NAME.into(), order)));
    }
    if cascade.state == CascadeState::Reserve {
        values.insert(RESERVE_NAME.into(), 1);
    }
    for (state, name) in LARGE_STATE_NAMES {
        if cascade.has_large_packets() && cascade.state == state {
            values.insert(name.into(), 1);
        }
    }
    for (index, relay) in cascade.iter_members().enumerate() {
        values.extend(relay.bandwidth_mbit.map(|mbit| (format_bandwidth_name(index), mbit.get())));
    }
    let served = removed_cascades.iter().filter(|removed| removed.custodian == cascade.id);
    values.extend(
        served.filter_map(|item| Some((format_undrained_name(item), item.undrained_version?))),
    );
    values
}

/// Moves the known items of `values` into `cascade`.
fn take_stored_values(cascade: &mut Cascade, values: &mut BTreeMap<String, u32>) {
    let implied_values = collect_implied_values();
    for (name, field) in cascade.parameters.list_named_fields() {
        *field = values.remove(name).unwrap_or(implied_values[name]);
    }
    if let Some(order) = values.remove(LATER_LAYER_ORDER_NAME) {
        cascade.parameters.layer_order = order;
    }
    let large_states = LARGE_STATE_NAMES.into_iter().filter(|_| cascade.has_large_packets());
    for (state, name) in Vec::from_iter(large_states.chain([(CascadeState::Reserve, RESERVE_NAME)]))
    {
        if cascade.state == CascadeState::Standby && values.get(name) == Some(&1) {
            values.remove(name);
            cascade.state = state;
        }
    }
    for (index, relay) in cascade.groups.iter_mut().flatten().enumerate() {
        relay.bandwidth_mbit =
            values.remove(&format_bandwidth_name(index)).and_then(NonZeroU32::new);
    }
}
