//! What a member knows from the start.

use std::sync::Arc;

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
    /// Returns the packets per second that one lane may take under `directory`.
    pub fn compute_lane_rate(&self, directory: &Directory) -> f64 {
        let committee = &self.signer.committee;
        let rate = (directory.get_cascade(committee.cascade))
            .map_or(self.parameters.admission_rate, |item| {
                item.compute_admitted_rate(committee.layout)
            });
        f64::from(rate) / committee.quorum_size() as f64
    }
}
