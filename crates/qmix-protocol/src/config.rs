//! What a member knows from the start.

use std::sync::Arc;
use std::time::Duration;

use crate::committee::{Committee, Signer};
use crate::directory::{Directory, Parameters};

/// A member's identity and its view of the network.
#[derive(Clone, Debug)]
pub struct MemberConfig {
    pub signer: Signer,
    /// The committees of the whole cascade, entry group first.
    pub committees: Vec<Arc<Committee>>,
    /// The cascade's parameters, which never change.
    pub parameters: Parameters,
    pub directory: Arc<Directory>,
}

impl MemberConfig {
    /// Returns the highest value of [`Self::compute_lane_rate_at_delay`].
    pub fn compute_lane_rate(&self, directory: &Directory) -> f64 {
        self.compute_lane_rate_at_delay(directory, Duration::ZERO)
    }

    /// Returns the packets per second that one lane may take under `directory`, on links with a mean
    /// one-way delay of `link_delay`.
    pub fn compute_lane_rate_at_delay(&self, directory: &Directory, link_delay: Duration) -> f64 {
        let committee = &self.signer.committee;
        let rate = (directory.get_cascade(committee.cascade))
            .map_or(self.parameters.admission_rate, |item| {
                item.compute_rate_at_delay(committee.layout, link_delay)
            });
        f64::from(rate) / committee.quorum_size() as f64
    }
}
