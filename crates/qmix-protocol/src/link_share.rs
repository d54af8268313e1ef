//! The part of a link that the bulk messages between two members need. See `journal/budgets.md`.

use std::cmp::Ordering;
use std::time::Duration;

use qmix_crypto::LayerLayout;

use crate::committee::Committee;
use crate::directory::capacity::PacketWork;
use crate::fragment::ErasureCode;
use crate::ids::{GroupIndex, Peer};
use crate::join::count_path_copies;

/// A peer may use its mean share of this duration at once. It exceeds the batch interval.
pub const BURST_DURATION: Duration = Duration::from_secs(8);
/// The copies of each packet that a peer may request beyond the plan, on average.
pub const REQUEST_COPY_COUNT: f64 = 1.0 / 16.0;
/// A peer may send this multiple of what the load needs.
const LOAD_MARGIN: f64 = 1.1;
/// At any load, a peer keeps this part of its share. Its burst thus holds a batch of a full link, which
/// can arrive before the member knows its size.
const MIN_SHARE_FRACTION: f64 = 0.5;

/// Returns the copies of each packet that a member may fetch from another as fragments of lane blocks: those
/// of f gateways that withhold theirs, and half a lane for blocks that are merely late.
pub fn count_block_fetch_copies(layout: LayerLayout) -> f64 {
    let lane_fraction = (layout.fault_count() as f64 + 0.5) / layout.member_count() as f64;
    lane_fraction / ErasureCode::new(layout).required_shard_count as f64
}

/// What limits the shares of a member's peers. The default gives each its whole share.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Load {
    /// The bytes per second of the cascade's packets, or `None` while the member catches up.
    pub byte_rate: Option<f64>,
    /// These peers get their whole share at any `byte_rate`.
    pub exempt_peers: Vec<Peer>,
}

impl Load {
    /// Returns the `load` of [`LinkShare::compute_mean_rate`] for `sender`.
    pub fn get_byte_rate(&self, sender: Peer) -> Option<f64> {
        self.byte_rate.filter(|_| !self.exempt_peers.contains(&sender))
    }
}

/// Fractions of a link's bandwidth, when the cascade's packets fill that link.
#[derive(Clone, Copy, Debug)]
pub struct LinkShare {
    pub mean_fraction: f64,
    /// The fraction during a transfer.
    pub peak_fraction: f64,
    /// The copies of each packet that the receiver needs, unless it catches up.
    needed_copy_count: f64,
}

impl LinkShare {
    /// `committee` is that of the sender or the receiver.
    pub fn new(committee: &Committee, sender: Peer, receiver: Peer) -> Self {
        let required_count = ErasureCode::new(committee.layout).required_shard_count as f64;
        let copy_count = PacketWork::new(committee.layout).copy_count;
        let fragment_fraction = (copy_count * required_count).recip();
        let (mean_fraction, peak_fraction) = match sender.group.cmp(&receiver.group) {
            Ordering::Equal => {
                let step_fraction =
                    count_path_copies(committee.layout, sender.member, receiver.member)
                        / copy_count;
                // One further fragment covers the sender's lane or the exit's output, and fetches.
                (step_fraction + fragment_fraction, required_count.recip())
            }
            // The sender passes its fragment of a handoff to all members at once.
            Ordering::Less => (fragment_fraction, (committee.member_count() as f64).recip()),
            Ordering::Greater => (0.0, 0.0),
        };
        // A last holder of a later group gets neither a lane nor an output.
        let has_only_steps = sender.group == receiver.group
            && receiver.group > GroupIndex(0)
            && committee.get_last_holders().contains(receiver.member);
        let unneeded_count =
            if has_only_steps { required_count.recip() - REQUEST_COPY_COUNT } else { 0.0 };
        let needed_copy_count = mean_fraction * copy_count - unneeded_count;
        Self { mean_fraction, peak_fraction, needed_copy_count }
    }

    /// Returns the bytes per second at which the receiver reads the sender's bulk messages. `load` is that
    /// of [`Load::get_byte_rate`].
    pub fn compute_mean_rate(&self, link_rate: f64, load: Option<f64>) -> f64 {
        let max_rate = self.mean_fraction * link_rate;
        load.map_or(max_rate, |load| {
            (LOAD_MARGIN * self.needed_copy_count * load)
                .clamp(MIN_SHARE_FRACTION * max_rate, max_rate)
        })
    }
}

#[cfg(test)]
mod tests {
    use qmix_crypto::{Digest, IdentitySecret};

    use super::*;
    use crate::ids::CascadeId;

    #[test]
    fn rate_covers_the_load_and_stays_between_half_of_the_share_and_all_of_it() {
        let identities = (0..7).map(|seed| IdentitySecret::from_seed([seed; 32]).get_public());
        let (network, group) = (Digest::default(), GroupIndex(1));
        let committee = Committee::new(network, CascadeId(0), group, identities.collect()).unwrap();
        let full_load = PacketWork::new(committee.layout).copy_count.recip();
        let list_peers =
            |group| committee.members().iter().map(move |member| Peer { group, member });
        for sender in list_peers(GroupIndex(0)).chain(list_peers(group)) {
            for receiver in list_peers(group).filter(|&receiver| receiver != sender) {
                let share = LinkShare::new(&committee, sender, receiver);
                let get_fraction = |load| share.compute_mean_rate(1.0, load) / share.mean_fraction;
                assert_eq!([None, Some(0.0), Some(9.0)].map(get_fraction), [1.0, 0.5, 1.0]);
                let load = 0.7 * full_load;
                assert!(get_fraction(Some(load)) < 0.78);
                assert!(share.compute_mean_rate(1.0, Some(load)) > share.needed_copy_count * load);
            }
        }
    }
}
