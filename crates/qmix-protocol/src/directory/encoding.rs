//! The signed part of a directory file, in each format version. See `docs/protocol.md`.
//!
//! A directory has the lowest format version that represents it, so that older programs can read
//! it until the network uses a newer feature.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{AuthoritySet, Directory, MailboxState, Parameters, RemovedCascade, ReplyCascade};
use crate::encoding::encode;

pub(super) const MAX_FORMAT_VERSION: u8 = 3;

/// The fields that format 3 appends.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Extension {
    /// One item per cascade.
    named_parameters: Vec<BTreeMap<String, u32>>,
    /// One item per mailbox.
    seal_versions: Vec<u8>,
    removed_cascades: Vec<RemovedCascade>,
    authority_sets: Vec<AuthoritySet>,
    reply_cascades: Vec<ReplyCascade>,
}

impl Directory {
    /// Returns the format version of this directory's file.
    pub fn get_format_version(&self) -> u8 {
        let (defaults, mut names) = (collect_implied_values(), BTreeSet::new());
        let needs_extension = !self.authority_sets.is_empty()
            || !self.removed_cascades.is_empty()
            || !self.reply_cascades.is_empty()
            || self.cascades.iter().any(|item| collect_named_values(&item.parameters) != defaults)
            || self
                .mailboxes
                .iter()
                .any(|item| item.seal_version != 1 || !names.insert(&item.name));
        if needs_extension {
            3
        } else if self.mailboxes.iter().any(|mailbox| mailbox.state == MailboxState::Closed) {
            2
        } else {
            1
        }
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
        } = self;
        let mut body = encode(&(network, version, cascades, bucket_count, mailboxes));
        if self.get_format_version() == 3 {
            let parameters = cascades.iter().map(|cascade| &cascade.parameters);
            body.extend(encode(&Extension {
                named_parameters: parameters.map(collect_stored_values).collect(),
                seal_versions: mailboxes.iter().map(|mailbox| mailbox.seal_version).collect(),
                removed_cascades: removed_cascades.clone(),
                authority_sets: authority_sets.clone(),
                reply_cascades: reply_cascades.clone(),
            }));
        }
        body
    }

    /// Advances `input` past the body. Ignores the named parameters that this program lacks.
    pub(super) fn decode_body(format_version: u8, input: &mut &[u8]) -> io::Result<Self> {
        let (network, version, cascades, bucket_count, mailboxes) =
            BorshDeserialize::deserialize(input)?;
        let has_extension = format_version == 3;
        let Extension {
            named_parameters,
            seal_versions,
            removed_cascades,
            authority_sets,
            reply_cascades,
        } = if has_extension { Extension::deserialize(input)? } else { Extension::default() };
        let mut directory = Self {
            network,
            version,
            cascades,
            bucket_count,
            mailboxes,
            removed_cascades,
            authority_sets,
            reply_cascades,
        };
        let defaults = collect_implied_values();
        for (index, cascade) in directory.cascades.iter_mut().enumerate() {
            for (name, field) in cascade.parameters.list_named_fields() {
                let value = named_parameters.get(index).and_then(|values| values.get(name));
                *field = *value.unwrap_or(&defaults[name]);
            }
        }
        for (index, mailbox) in directory.mailboxes.iter_mut().enumerate() {
            mailbox.seal_version = seal_versions.get(index).copied().unwrap_or(1);
        }
        let matches_format = if has_extension {
            named_parameters.len() == directory.cascades.len()
                && seal_versions.len() == directory.mailboxes.len()
        } else {
            format_version == directory.get_format_version()
        };
        matches_format.then_some(directory).ok_or_else(|| {
            io::Error::other(format!("the content does not have format version {format_version}"))
        })
    }
}

fn collect_named_values(parameters: &Parameters) -> BTreeMap<String, u32> {
    parameters.clone().list_named_fields().map(|(name, value)| (name.to_owned(), *value)).collect()
}

/// Omits the implied values of the parameters that format 3 first lacked, so that a stored draft encodes to
/// the same bytes and can still be signed.
fn collect_stored_values(parameters: &Parameters) -> BTreeMap<String, u32> {
    let defaults = collect_implied_values();
    let mut values = collect_named_values(parameters);
    values.retain(|name, value| name == "admission_rate" || *value != defaults[name]);
    values
}

/// Returns the named parameters of a file that does not list them.
fn collect_implied_values() -> BTreeMap<String, u32> {
    collect_named_values(&Parameters { layer_order: 1, ..Parameters::default() })
}
