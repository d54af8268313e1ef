//! Which members hold which layer, and the packet lengths that follow from the layer count.

use JoinKind::{Direct, Without};

use crate::{BUCKET_ENTRY_BYTES, CryptoError};

/// Length of the X25519 element that starts an envelope.
pub(crate) const ELEMENT_BYTES: usize = 32;
/// Length of an AES-GCM tag. Each layer of packet format 1 appends one; format 2 has none.
pub(crate) const TAG_BYTES: usize = 16;

/// For each layer in peeling order, the members that are not holders.
type ExcludedMembers = &'static [&'static [u8]];

const EXCLUDED_MEMBERS_ONE_FAULT: ExcludedMembers = &[&[0], &[1], &[2], &[3]];

/// Which holders of a layer push data to the member that joins at the next one. Any 2f of them include
/// f honest ones, so a fragment of 1/f from each suffices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    /// Only the holder that leaves, with a whole copy.
    Direct,
    /// All but the member with this index.
    Without(u8),
    /// All but the previous step's joiner, which gets the result last. Consecutive joins thus wait for
    /// each other's headers, and not for each other's data. At step 1, all but the holder that leaves.
    WithoutLastJoiner,
}

/// How a group takes a batch through its layers. A cascade keeps its plan for life, since its seeds
/// are bound to the order, and a batch that was cut in two ways would have two sets of steps.
struct LayerPlan {
    excluded_pairs: ExcludedMembers,
    /// The kind of each join, from step 1. Whichever two members are faulty, every layer must keep three
    /// honest holders that get its input. If it is empty, all are [`JoinKind::WithoutLastJoiner`].
    join_kinds: &'static [JoinKind],
    max_slice_count: u8,
}

/// The plans of `layer_order` 1 and up. See `journal/layer-order.md`.
#[rustfmt::skip]
const PLANS: [LayerPlan; LayerLayout::LATEST_ORDER as usize] = [
    // Member 5 joins four times.
    LayerPlan {
        excluded_pairs: &[
            &[2, 5], &[1, 5], &[1, 2], &[2, 4], &[1, 4], &[4, 5], &[0, 4],
            &[0, 5], &[0, 2], &[2, 3], &[2, 6], &[3, 6], &[5, 6], &[3, 5],
            &[3, 4], &[4, 6], &[0, 6], &[1, 6], &[0, 1], &[1, 3], &[0, 3],
        ],
        join_kinds: &[],
        max_slice_count: 8,
    },
    // No member joins more than three times. Five paths carry three fragments of each slice.
    LayerPlan {
        excluded_pairs: &[
            &[0, 1], &[0, 3], &[1, 3], &[1, 2], &[0, 2], &[0, 5], &[4, 5],
            &[3, 5], &[3, 4], &[2, 4], &[2, 3], &[3, 6], &[2, 6], &[2, 5],
            &[5, 6], &[1, 5], &[1, 6], &[1, 4], &[0, 4], &[4, 6], &[0, 6],
        ],
        join_kinds: &[],
        max_slice_count: 8,
    },
    // No path carries more than one copy of a slice. See `journal/direct-joins.md`.
    LayerPlan {
        excluded_pairs: &[
            &[5, 6], &[0, 5], &[4, 5], &[0, 4], &[0, 1], &[1, 6], &[1, 3],
            &[3, 4], &[3, 6], &[4, 6], &[2, 4], &[1, 4], &[1, 2], &[1, 5],
            &[2, 5], &[3, 5], &[2, 3], &[0, 3], &[0, 2], &[0, 6], &[2, 6],
        ],
        join_kinds: &[
            Without(3), Direct, Without(0), Direct, Without(4), Direct, Without(6),
            Direct, Without(1), Without(3), Direct, Without(6), Direct, Without(2),
            Direct, Without(1), Direct, Without(2), Direct, Without(4),
        ],
        max_slice_count: 16,
    },
];

/// The layers of a group of 3f+1 members: one for each set of f members, held by all the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LayerLayout {
    excluded_members: ExcludedMembers,
    join_kinds: &'static [JoinKind],
    max_slice_count: u8,
}

impl LayerLayout {
    /// The `layer_order` of new cascades.
    pub const LATEST_ORDER: u32 = 3;

    /// Returns the layout in [`Self::LATEST_ORDER`]. Supports a `fault_count` of 1 or 2.
    pub fn new(fault_count: usize) -> Result<Self, CryptoError> {
        Self::with_order(fault_count, Self::LATEST_ORDER)
    }

    /// Supports a `layer_order` from 1 to [`Self::LATEST_ORDER`].
    pub fn with_order(fault_count: usize, layer_order: u32) -> Result<Self, CryptoError> {
        let plan = PLANS.get((layer_order as usize).wrapping_sub(1));
        let plan = plan.ok_or(CryptoError::UnsupportedLayerOrder { layer_order })?;
        let (excluded_members, join_kinds) = match fault_count {
            1 => (EXCLUDED_MEMBERS_ONE_FAULT, &[][..]),
            2 => (plan.excluded_pairs, plan.join_kinds),
            _ => {
                let layer_count = count_layers(fault_count)
                    .map_or_else(|| "over 2^64".to_owned(), |count| count.to_string());
                return Err(CryptoError::UnsupportedFaultCount { fault_count, layer_count });
            }
        };
        Ok(Self { excluded_members, join_kinds, max_slice_count: plan.max_slice_count })
    }

    pub fn fault_count(&self) -> usize {
        self.excluded_members[0].len()
    }

    pub fn layer_count(&self) -> usize {
        self.excluded_members.len()
    }

    /// Returns the upper bound on the slices of a batch.
    pub fn max_slice_count(&self) -> u8 {
        self.max_slice_count
    }

    pub fn member_count(&self) -> usize {
        3 * self.fault_count() + 1
    }

    /// Returns a mask in which bit i is set if member i holds `layer`.
    ///
    /// # Panics
    /// If `layer` is not below the layer count.
    pub fn get_holder_mask(&self, layer: usize) -> u8 {
        let all_members = (1 << self.member_count()) - 1;
        self.excluded_members[layer].iter().fold(all_members, |mask, member| mask & !(1 << member))
    }

    /// Returns the kind of the join after `step` layers, or `None` unless that is between two layers.
    pub fn get_join_kind(&self, step: usize) -> Option<JoinKind> {
        (1..self.layer_count())
            .contains(&step)
            .then(|| self.join_kinds.get(step - 1).copied().unwrap_or(JoinKind::WithoutLastJoiner))
    }

    /// Returns the length of a bucket entry inside `envelope_count` whole envelopes of format 1.
    pub fn get_packet_length(&self, envelope_count: usize) -> usize {
        BUCKET_ENTRY_BYTES + envelope_count * (ELEMENT_BYTES + self.layer_count() * TAG_BYTES)
    }

    /// Returns the length of a format 1 packet with `envelope_count` envelopes, which is at least
    /// 1, after `peeled_layer_count` layers of the outer one.
    pub fn get_peeled_length(&self, envelope_count: usize, peeled_layer_count: usize) -> usize {
        if peeled_layer_count == self.layer_count() {
            self.get_packet_length(envelope_count - 1)
        } else {
            self.get_packet_length(envelope_count) - peeled_layer_count * TAG_BYTES
        }
    }
}

/// Returns the binomial coefficient C(3f+1, f), or `None` if it exceeds `u64::MAX`.
fn count_layers(fault_count: usize) -> Option<u64> {
    let fault_count = fault_count as u128;
    (1..=fault_count).try_fold(1_u64, |count, index| {
        let product = u128::from(count).checked_mul(2 * fault_count + 1 + index)?;
        u64::try_from(product / index).ok()
    })
}
