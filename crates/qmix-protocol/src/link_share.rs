//! The part of a link that the bulk messages between two members need. See `journal/budgets.md`.

use std::cmp::Ordering;
use std::time::Duration;

use crate::committee::Committee;
use crate::directory::capacity::PacketWork;
use crate::fragment::ErasureCode;
use crate::ids::Peer;
use crate::join::count_path_copies;

/// A peer may use its mean share of this duration at once. It exceeds the batch interval.
pub const BURST_DURATION: Duration = Duration::from_secs(8);

/// Fractions of a link's bandwidth, when the cascade's packets fill that link.
#[derive(Clone, Copy, Debug)]
pub struct LinkShare {
    pub mean_fraction: f64,
    /// The fraction during a transfer.
    pub peak_fraction: f64,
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
        Self { mean_fraction, peak_fraction }
    }
}
