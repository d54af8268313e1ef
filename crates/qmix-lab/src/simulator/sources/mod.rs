//! The senders of tips in a simulation.

mod driver;
mod health_checks;
mod operations;
mod packets;
mod replays;

use qmix_crypto::TipId;

pub use driver::CoreSources;
pub use operations::{
    answer_from_status, build_health_list, build_status_proof, encode_response, execute_locally,
    parse_member, start_submission,
};
pub use packets::{Requests, Subject, build_post};

/// Returns the text of the tip with `tip_id`.
pub fn build_tip_body(tip_id: TipId) -> Vec<u8> {
    tip_id.0.repeat(3)
}

/// Tips are numbered from 1.
pub fn build_tip_id(source_index: usize) -> TipId {
    TipId((source_index as u128 + 1).to_le_bytes())
}

/// Returns a body of two parts, which the source core sends as one large packet.
pub fn build_long_tip_body(tip_id: TipId) -> Vec<u8> {
    build_tip_body(tip_id).into_iter().cycle().take(3000).collect()
}
