//! Loads the entry's records and blobs after a start.

use std::time::Duration;

use super::activity::Activity;
use super::epoch_age::EpochAge;
use super::format1::CoverBlocks;
use super::lanes::{Block, Lanes, Phase};
use super::record::{Key, Record};
use super::retention::Retention;
use crate::blob::BlobId;
use crate::context::Context;
use crate::driver::{Action, DiskState, RecordError, Table};

pub(super) fn restore_state(
    context: &mut Context,
    disk: &DiskState,
    lanes: &mut Lanes,
    cover_blocks: &mut CoverBlocks,
    activity: &mut Activity,
    retention: &mut Retention,
    epoch_age: &mut EpochAge,
) -> Result<(), RecordError> {
    for item in disk.decode_table::<Key, Record>(Table::Entry)? {
        epoch_age.is_restarted = true;
        match item {
            (Key::Lane(epoch, owner), Record::Lane { acknowledged, certificate }) => {
                let epoch = lanes.get_or_create_epoch(context, epoch);
                if let Some(lane) = epoch.lanes.get_mut(owner.index()) {
                    lane.restore_record(acknowledged, certificate);
                }
            }
            (Key::Sealed(epoch), Record::Sealed) => {
                lanes.get_or_create_epoch(context, epoch).advance_phase(Phase::Sealed);
            }
            (key @ Key::Cover(_), Record::Cover { .. }) => key.delete(context),
            (Key::ActiveVersion, Record::ActiveVersion(version)) => {
                activity.active_version = Some(version)
            }
            (Key::DrainedBatch, Record::DrainedBatch(batch)) => {
                activity.drained_batch = Some(batch)
            }
            (Key::EpochAge, Record::EpochAge { epoch, seconds }) => {
                epoch_age.stored = Some((epoch, Duration::from_secs(seconds)))
            }
            (Key::Frozen(batch), Record::Frozen(certificates)) => {
                lanes.freezes.insert(batch, certificates)
            }
            (Key::Retention, Record::Retention(samples)) => retention.restore_samples(samples),
            (key, _) => {
                let source = std::io::Error::other(format!("{key:?} has a value of another kind"));
                return Err(RecordError { table: Table::Entry, source });
            }
        }
    }
    for (&id, blob) in &disk.blobs {
        let is_retained = match (id, blob.chunks.as_slice()) {
            (BlobId::Block { .. }, _) => Block::from_blob(blob).is_some_and(|block| {
                block.header.to_blob_id() == id
                    && lanes.get_or_create_epoch(context, block.header.epoch).restore_block(block)
            }),
            (BlobId::Cover { .. }, [ciphertext]) => {
                cover_blocks.restore_block(id, ciphertext.clone());
                true
            }
            _ => true,
        };
        if !is_retained {
            context.actions.push(Action::DeleteBlob(id));
        }
    }
    for lane in lanes.iter_epochs_mut().flat_map(|epoch| &mut epoch.lanes) {
        lane.restore_chain(context);
    }
    Ok(())
}

/// Deletes the blocks that neither a lane record nor a replayed decision covers. No peer has seen such
/// a block of the member's own lane, and another gateway sends its block again.
pub(super) fn delete_unclaimed_blocks(context: &mut Context, lanes: &mut Lanes) {
    for lane in lanes.iter_epochs_mut().flat_map(|epoch| &mut epoch.lanes) {
        lane.delete_blocks_above_head(context);
    }
}
