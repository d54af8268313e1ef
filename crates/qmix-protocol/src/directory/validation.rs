//! Rules for one directory version, and for the changes between two.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use qmix_crypto::packet::PacketSize;
use qmix_crypto::{LayerLayout, PublicIdentity};
use rayon::prelude::*;

use super::list_limits::{
    MAX_BRIDGE_COUNT, MAX_CASCADE_COUNT, MAX_GROUP_COUNT, MAX_SUCCESSION_COUNT,
};
use super::{
    AuthoritySet, Cascade, Directory, DirectoryError, Mailbox, MailboxState, Parameters,
    RelayDescriptor, ReplyCascade,
};

const MAX_NAME_CHARACTERS: usize = 100;
const MAX_BUCKET_COUNT: u32 = 1 << 16;
/// Upper bound on `min_batch_size`, which is the number of cover packets in every batch.
const MAX_MIN_BATCH_SIZE: u32 = 2300;
/// A lane must admit one full block.
const MIN_LANE_BACKLOG: u32 = 320;

/// Returns the formatted message as an error unless `condition` holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}

/// Checks the name of a relay or mailbox. Valid names are safe to print to a terminal.
pub fn validate_name(name: &str) -> Result<(), String> {
    let length = name.chars().count();
    require!(
        (1..=MAX_NAME_CHARACTERS).contains(&length),
        "the name has {length} characters; expected 1 to {MAX_NAME_CHARACTERS}"
    );
    let is_forbidden = |character: char| {
        character.is_control()
            || matches!(character, '\u{200b}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}' | '\u{feff}')
    };
    require!(!name.contains(is_forbidden), "name {name:?} contains a control character");
    require!(name.trim() == name, "name {name:?} starts or ends with whitespace");
    Ok(())
}

/// Checks that `address` is `host:port`, with an IPv6 host in brackets.
pub fn validate_address(address: &str) -> Result<(), String> {
    let is_host = |host: &str| match host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']'))
    {
        Some(inner) => inner.parse::<std::net::Ipv6Addr>().is_ok(),
        None => {
            (1..=253).contains(&host.len())
                && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
        }
    };
    let is_valid = address
        .rsplit_once(':')
        .is_some_and(|(host, port)| is_host(host) && port.parse::<std::num::NonZeroU16>().is_ok());
    require!(is_valid, "address {address:?} is not HOST:PORT with a port from 1 to 65535");
    Ok(())
}

impl RelayDescriptor {
    /// Checks the name and the addresses, but not the identity.
    pub fn validate(&self) -> Result<(), String> {
        validate_name(&self.name)?;
        validate_address(&self.peer_address)?;
        validate_address(&self.public_address)
    }
}

impl Parameters {
    /// Refuses values with which a cascade cannot run.
    pub fn validate(&self) -> Result<(), String> {
        let positive_values = [
            ("delta_ms", self.delta_ms),
            ("epoch_seconds", self.epoch_seconds),
            ("epoch_packet_count", self.epoch_packet_count),
            ("reseed_epoch_count", self.reseed_epoch_count),
            ("retained_epoch_count", self.retained_epoch_count),
            ("max_undelivered_packet_count", self.max_undelivered_packet_count),
            ("admission_rate", self.admission_rate),
        ];
        for (name, value) in positive_values {
            require!(value > 0, "parameter {name} is 0; expected at least 1");
        }
        for (name, value) in [
            ("page_interval_ms", self.page_interval_ms),
            ("proxy_page_interval_ms", self.proxy_page_interval_ms),
        ] {
            let range = 500..=Self::MAX_PAGE_INTERVAL_MS;
            require!(range.contains(&value), "parameter {name} is {value}; expected {range:?}");
        }
        LayerLayout::with_order(1, self.layer_order)
            .map_err(|error| format!("parameter {error}"))?;
        PacketSize::new(self.packet_bytes as usize)
            .map_err(|error| format!("parameter packet_bytes: {error}"))?;
        let (batch_size, backlog) = (self.min_batch_size, self.max_lane_backlog);
        require!(
            (1..=MAX_MIN_BATCH_SIZE).contains(&batch_size),
            "parameter min_batch_size is {batch_size}; expected 1 to {MAX_MIN_BATCH_SIZE}"
        );
        require!(
            backlog >= MIN_LANE_BACKLOG,
            "parameter max_lane_backlog is {backlog}; expected at least {MIN_LANE_BACKLOG}"
        );
        Ok(())
    }
}

impl Cascade {
    /// Iterates over the members of all groups, entry group first.
    pub fn iter_members(&self) -> impl Iterator<Item = &RelayDescriptor> {
        self.groups.iter().flatten()
    }

    fn validate(&self) -> Result<(), String> {
        self.parameters.validate()?;
        self.validate_packet_size()?;
        let group_count = self.groups.len();
        require!(
            (1..=MAX_GROUP_COUNT).contains(&group_count),
            "it has {group_count} groups; expected 1 to {MAX_GROUP_COUNT}"
        );
        let entry_size = self.groups[0].len();
        for (group, size) in self.groups.iter().map(Vec::len).enumerate() {
            require!(size % 3 == 1, "group {group} has {size} members; expected 4 or 7");
            LayerLayout::new(size / 3).map_err(|error| format!("group {group}: {error}"))?;
            require!(size == entry_size, "group {group} has {size} members, group 0 {entry_size}");
        }
        let (mut names, mut keys, mut addresses) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for member in self.iter_members() {
            let (name, identity) = (&member.name, &member.identity);
            member.validate().map_err(|reason| format!("relay {name:?}: {reason}"))?;
            require!(names.insert(name), "relay {name:?} is listed twice");
            require!(
                keys.insert(&identity.signing_key[..]) && keys.insert(&identity.bls_key[..]),
                "relay {name:?} has a key of another member"
            );
            for address in [&member.peer_address, &member.public_address] {
                require!(addresses.insert(address), "relay {name:?} repeats address {address}");
            }
        }
        Ok(())
    }

    fn collect_identities(&self) -> Vec<Vec<&PublicIdentity>> {
        let groups = self.groups.iter();
        groups.map(|group| group.iter().map(|member| &member.identity).collect()).collect()
    }
}

impl Directory {
    /// Checks everything but the relays' keys; see [`Self::validate_identities`].
    pub fn validate(&self) -> Result<(), DirectoryError> {
        self.validate_authority_sets()?;
        self.validate_cascades()
            .and_then(|()| self.validate_removed_cascades())
            .and_then(|()| self.validate_reply_cascades())
            .and_then(|()| self.validate_mailboxes())
            .and_then(|()| self.validate_bridges())
            .map_err(DirectoryError::Invalid)
    }

    fn validate_bridges(&self) -> Result<(), String> {
        let count = self.bridge_addresses.len();
        require!(
            count <= MAX_BRIDGE_COUNT,
            "{count} bridges exceed the limit of {MAX_BRIDGE_COUNT}"
        );
        Ok(())
    }

    pub(super) fn validate_authority_sets(&self) -> Result<(), DirectoryError> {
        let (sets, count) = (&self.authority_sets, self.count_successions());
        let reason = if count > MAX_SUCCESSION_COUNT {
            format!("the keys have changed {count} times; the limit is {MAX_SUCCESSION_COUNT}")
        } else if BTreeSet::from_iter(sets).len() < sets.len() {
            // A client that pins a repeated set would accept the keys between its occurrences.
            "the network already had these keys with this threshold".to_owned()
        } else {
            return sets.iter().try_for_each(AuthoritySet::validate);
        };
        Err(DirectoryError::InvalidAuthorities(reason))
    }

    /// Checks every relay's keys and proof of possession, at about 1 ms of CPU time each.
    pub fn validate_identities(&self) -> Result<(), DirectoryError> {
        let members = self.cascades.iter().flat_map(Cascade::iter_members);
        let names: BTreeMap<_, _> = members.map(|relay| (&relay.identity, &relay.name)).collect();
        names.into_par_iter().try_for_each(|(identity, name)| {
            let result = identity.validate();
            result.map_err(|error| DirectoryError::Invalid(format!("relay {name:?}: {error}")))
        })
    }

    /// Checks that `successor` may replace this directory. It may skip versions, or be identical.
    pub fn validate_successor(&self, successor: &Directory) -> Result<(), DirectoryError> {
        let (version, known_version) = (successor.version, self.version);
        if successor.network != self.network {
            let (network, expected) = (successor.network, self.network);
            return Err(DirectoryError::WrongNetwork { network, expected });
        }
        if version < known_version {
            return Err(DirectoryError::Rollback { version, known_version });
        }
        self.validate_changes(successor).map_err(|reason| DirectoryError::InvalidSuccessor {
            version,
            known_version,
            reason,
        })
    }

    fn validate_cascades(&self) -> Result<(), String> {
        require!(!self.cascades.is_empty(), "it has no cascade");
        let count = self.cascades.len();
        require!(
            count <= MAX_CASCADE_COUNT,
            "it has {count} cascades; the limit is {MAX_CASCADE_COUNT}"
        );
        let mut relays = BTreeMap::new();
        for cascade in &self.cascades {
            let id = cascade.id;
            cascade.validate().map_err(|reason| format!("cascade {id}: {reason}"))?;
            for member in cascade.iter_members() {
                require!(
                    *relays.entry(member.identity.signing_key).or_insert(member) == member,
                    "cascade {id}: relay {:?} has a different descriptor in another cascade",
                    member.name
                );
            }
        }
        Ok(())
    }

    fn validate_removed_cascades(&self) -> Result<(), String> {
        let mut ids = BTreeSet::new();
        for id in self.iter_cascade_ids() {
            require!(ids.insert(id), "cascade {id} is listed twice");
        }
        for removed in &self.removed_cascades {
            let (id, custodian, size) =
                (removed.id, removed.custodian, removed.exit_identities.len());
            let exit_group = self.get_cascade(custodian).and_then(|cascade| cascade.groups.last());
            require!(
                exit_group.is_some_and(|members| members.len() == size),
                "removed cascade {id}: custodian {custodian} is not a cascade with groups of {size}"
            );
        }
        Ok(())
    }

    fn validate_reply_cascades(&self) -> Result<(), String> {
        let (mut ids, version) = (BTreeSet::new(), self.version);
        for &ReplyCascade { id, added_version } in &self.reply_cascades {
            require!(ids.insert(id), "reply cascade {id} is listed twice");
            require!(self.get_bucket_group(id).is_some(), "reply cascade {id} is not a cascade");
            let is_large = self.get_cascade(id).is_some_and(Cascade::has_large_packets);
            require!(!is_large, "reply cascade {id} has large packets");
            require!(
                added_version <= version,
                "reply cascade {id} has added_version {added_version}; the version is {version}"
            );
        }
        Ok(())
    }

    fn validate_mailboxes(&self) -> Result<(), String> {
        let bucket_count = self.bucket_count;
        require!(
            (1..=MAX_BUCKET_COUNT).contains(&bucket_count),
            "bucket_count is {bucket_count}; expected 1 to {MAX_BUCKET_COUNT}"
        );
        let (mut names, mut keys) = (BTreeMap::new(), BTreeMap::new());
        for (index, mailbox) in self.mailboxes.iter().enumerate() {
            let (name, bucket) = (&mailbox.name, mailbox.bucket);
            validate_name(name).map_err(|reason| format!("mailbox: {reason}"))?;
            if let Some(replaced) = names.insert(name, mailbox) {
                require!(replaced.state != MailboxState::Open, "mailbox {name:?} is listed twice");
                require!(replaced.bucket == bucket, "the bucket of mailbox {name:?} changed");
            }
            require!(mailbox.seal_version > 0, "mailbox {name:?} has seal_version 0");
            require!(
                bucket.0 < bucket_count,
                "mailbox {name:?} has bucket {bucket}; bucket_count is {bucket_count}"
            );
            let (added_version, version) = (mailbox.added_version, self.version);
            require!(
                added_version <= version,
                "mailbox {name:?} has added_version {added_version}; the version is {version}"
            );
            for key in [&mailbox.sealing_key.0, &mailbox.acknowledgement_key] {
                let (owner_index, owner) = *keys.entry(key).or_insert((index, name));
                require!(
                    owner_index == index,
                    "mailboxes {owner:?} and {name:?} have the same key"
                );
            }
        }
        Ok(())
    }

    /// Every rule is transitive, since a reader may miss any number of versions.
    fn validate_changes(&self, successor: &Directory) -> Result<(), String> {
        if successor.version == self.version {
            require!(successor == self, "the version is the same but the content differs");
            return Ok(());
        }
        require!(
            successor.authority_sets.starts_with(&self.authority_sets),
            "it relies on authority keys that were replaced"
        );
        self.validate_cascade_changes(successor)?;
        self.validate_mailbox_changes(successor)
    }

    fn validate_cascade_changes(&self, successor: &Directory) -> Result<(), String> {
        require!(
            successor.ended_cascades.starts_with(&self.ended_cascades),
            "the record of an ended cascade changed"
        );
        let highest_id = self.iter_cascade_ids().max();
        for cascade in &successor.cascades {
            let id = cascade.id;
            let Some(known) = self.get_cascade(id) else {
                require!(Some(id) > highest_id, "new cascade {id} reuses a lower identifier");
                continue;
            };
            let has_same_members = known.collect_identities() == cascade.collect_identities();
            require!(has_same_members, "the members of cascade {id} changed");
            let Parameters { admission_rate, page_interval_ms, proxy_page_interval_ms, .. } =
                cascade.parameters;
            let expected = Parameters {
                admission_rate,
                rate_override: cascade.parameters.rate_override,
                page_interval_ms,
                proxy_page_interval_ms,
                ..known.parameters.clone()
            };
            require!(cascade.parameters == expected, "cascade {id} changed its parameters");
        }
        for removed in &successor.removed_cascades {
            let id = removed.id;
            let known = match self.removed_cascades.iter().find(|known| known.id == id) {
                Some(known) => Some(known.exit_identities.iter().collect()),
                None => self.get_cascade(id).and_then(|known| known.collect_identities().pop()),
            };
            require!(
                known.is_none_or(|known| known.into_iter().eq(&removed.exit_identities)),
                "the members of cascade {id} changed"
            );
        }
        for &ReplyCascade { id, added_version } in &successor.reply_cascades {
            let is_valid = match self.find_reply_cascade(id) {
                Some(known) => added_version == known.added_version,
                None => added_version > self.version,
            };
            require!(is_valid, "added_version of reply cascade {id} changed");
        }
        Ok(())
    }

    fn validate_mailbox_changes(&self, successor: &Directory) -> Result<(), String> {
        let (bucket_count, known_count) = (successor.bucket_count, self.bucket_count);
        require!(
            bucket_count >= known_count,
            "bucket_count decreased from {known_count} to {bucket_count}"
        );
        let mut mailboxes: BTreeMap<_, VecDeque<&Mailbox>> = BTreeMap::new();
        for mailbox in &successor.mailboxes {
            mailboxes.entry(&mailbox.name).or_default().push_back(mailbox);
        }
        for known in &self.mailboxes {
            let name = &known.name;
            let Some(mailbox) = mailboxes.get_mut(name).and_then(VecDeque::pop_front) else {
                return Err(format!("mailbox {name:?} was removed instead of retired"));
            };
            require!(mailbox.bucket == known.bucket, "the bucket of mailbox {name:?} changed");
            require!(
                mailbox.sealing_key == known.sealing_key
                    && mailbox.acknowledgement_key == known.acknowledgement_key,
                "the keys of mailbox {name:?} changed"
            );
            require!(
                mailbox.added_version == known.added_version,
                "added_version of mailbox {name:?} changed"
            );
            require!(
                mailbox.seal_version >= known.seal_version,
                "seal_version of mailbox {name:?} decreased"
            );
            match known.state {
                MailboxState::Open => {}
                MailboxState::Closed => {
                    require!(mailbox.state != MailboxState::Open, "mailbox {name:?} was closed")
                }
                MailboxState::Retired => {
                    require!(mailbox.state == known.state, "mailbox {name:?} was retired")
                }
            }
        }
        Ok(())
    }
}
