//! Limits on the lists whose items take far more memory than bytes in a file.
//!
//! A file is decoded before its signatures are checked, so decoding enforces them.

use std::collections::BTreeMap;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{AuthoritySet, RelayDescriptor};

pub const MAX_CASCADE_COUNT: usize = 1024;
pub(super) const MAX_GROUP_COUNT: usize = 8;
/// Also bounds the signature checks that an unsigned file can cause.
pub(super) const MAX_SUCCESSION_COUNT: usize = 100;
/// Bridges are stored among the named values of one cascade.
pub(super) const MAX_BRIDGE_COUNT: usize = 32;
const MAX_NAMED_VALUE_COUNT: usize = 128;

/// The named parameters of one cascade, and the bandwidths of its members.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct NamedValues(
    #[borsh(deserialize_with = "decode_named_values")] pub BTreeMap<String, u32>,
);

/// Decodes a list or map of at most `max_count` items, which the error calls `item_name`.
fn decode_bounded<T: BorshDeserialize>(
    reader: &mut impl Read,
    item_name: &str,
    max_count: usize,
) -> io::Result<T> {
    let count = u32::deserialize_reader(reader)?;
    if count as usize > max_count {
        return Err(io::Error::other(format!(
            "{count} {item_name} exceed the limit of {max_count}"
        )));
    }
    T::deserialize_reader(&mut count.to_le_bytes().chain(reader))
}

/// Decodes a list with one item for each cascade.
pub(super) fn decode_cascade_items<T: BorshDeserialize>(
    reader: &mut impl Read,
) -> io::Result<Vec<T>> {
    decode_bounded(reader, "cascades", MAX_CASCADE_COUNT)
}

pub(super) fn decode_groups(reader: &mut impl Read) -> io::Result<Vec<Vec<RelayDescriptor>>> {
    decode_bounded(reader, "groups", MAX_GROUP_COUNT)
}

pub(super) fn decode_authority_sets(reader: &mut impl Read) -> io::Result<Vec<AuthoritySet>> {
    decode_bounded(reader, "authority sets", MAX_SUCCESSION_COUNT + 1)
}

fn decode_named_values(reader: &mut impl Read) -> io::Result<BTreeMap<String, u32>> {
    decode_bounded(reader, "named parameters", MAX_NAMED_VALUE_COUNT)
}
