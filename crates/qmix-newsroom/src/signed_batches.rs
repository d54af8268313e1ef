//! The highest batch that any process of one inbox has acknowledged or reported, for each key and
//! cascade. A higher acknowledgement at the relays is a new one from another inbox.
//!
//! The record is a separate file, because an acknowledgement must not wait for the inbox. It needs
//! no fsync: the cursors at the start of a follower also bound all earlier acknowledgements.

use std::collections::BTreeMap;
use std::io::Read;
use std::os::unix::fs::FileExt;

use qmix_protocol::context::encode;
use qmix_protocol::{BatchNumber, CascadeId};

use super::{Inbox, NewsroomError};

/// Raises the record of `acknowledgement_key` and `cascade` to at least `batch`, and returns it.
pub(super) fn raise_signed_batch(
    inbox: &Inbox,
    acknowledgement_key: [u8; 32],
    cascade: CascadeId,
    batch: BatchNumber,
) -> Result<BatchNumber, NewsroomError> {
    let Some((mut file, path)) = inbox.lock_sidecar_file("acknowledged")? else { return Ok(batch) };
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).map_err(NewsroomError::for_path(&path))?;
    let mut batches: BTreeMap<_, BatchNumber> = borsh::from_slice(&bytes).unwrap_or_default();
    let entry = batches.entry((acknowledgement_key, cascade)).or_default();
    if *entry >= batch {
        return Ok(*entry);
    }
    *entry = batch;
    let bytes = encode(&batches);
    let result = file.write_all_at(&bytes, 0).and_then(|()| file.set_len(bytes.len() as u64));
    result.map(|()| batch).map_err(NewsroomError::for_path(&path))
}
