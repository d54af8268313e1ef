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
