//! Lets the inbox download the tips again that releases before 0.4 have stored.
//!
//! Those did not record the entries of a tip, and the hashes of a long tip's parts cannot be computed
//! from its row. So `tip_entries` gets a hash of the tip's identifier instead. Once that is requested,
//! the first entry with the identifier replaces it by one request for each part.

use qmix_crypto::{Digest, OpenedTip, TipId, hash_value};
use rusqlite::{Connection, params};

use super::tips::{CHUNK_TIP_COUNT, hash_entry, hash_tip};
use super::{Inbox, measure_free_bytes};
use crate::NewsroomError;

/// The records leave this much space, which exceeds what the spool and the deletions' reserve need.
const MIN_FREE_BYTES: u64 = 64 << 20;

fn hash_tip_id(tip_id: TipId) -> Digest {
    hash_value("qmix/earlier-tip-id", &tip_id)
}

fn hash_part_index(tip_id: TipId, index: u8) -> Digest {
    hash_value("qmix/earlier-tip-part", &(tip_id, index))
}

/// Marks the damaged tip `sequence` in `tip_digests` once its copy has taken its entries. Without entries,
/// it would pass for a tip of an earlier release, and be requested again.
pub(super) fn hash_copy_mark(sequence: u64) -> Digest {
    hash_value("qmix/copied-tip", &sequence)
}

impl Inbox {
    /// Adds the earlier releases' tips to `tip_entries`, newest first, so that a later call continues
    /// after a failure or a lack of space. This is no part of the conversion, which must not fail at a
    /// damaged row.
    pub(super) fn record_earlier_tips(&self) -> Result<(), NewsroomError> {
        let sql = "SELECT sequence FROM tips NOT INDEXED
                   WHERE sequence < min(?1, coalesce((SELECT min(sequence) FROM tip_entries), ?1))
                   AND EXISTS (SELECT 1 FROM tip_digests) ORDER BY sequence DESC LIMIT ?2";
        let mut before = i64::MAX as u64;
        while self.absolute_path.as_deref().map(measure_free_bytes) >= Some(MIN_FREE_BYTES) {
            let sequences: Vec<u64> = self.run(|connection| {
                let values = params![before, CHUNK_TIP_COUNT];
                connection.prepare(sql)?.query_map(values, |row| row.get(0))?.collect()
            })?;
            let Some(&first) = sequences.iter().min().filter(|&&first| first < before) else {
                return Ok(());
            };
            before = first;
            let tips = self.read_tips(&sequences)?;
            self.run_transaction(|transaction| {
                // Another process may have deleted or recorded the tip meanwhile.
                let sql = "SELECT 1 FROM tips WHERE sequence = ?1
                           AND NOT EXISTS (SELECT 1 FROM tip_entries WHERE sequence = ?1)";
                for tip in &tips {
                    if transaction.prepare_cached(sql)?.exists([tip.sequence])?
                        && !self.has_digest(transaction, hash_copy_mark(tip.sequence))?
                    {
                        self.record_entry(transaction, tip.sequence, hash_tip_id(tip.tip_id))?;
                        if !tip.is_damaged {
                            let digest = hash_tip(tip.tip_id, tip.thread_id, &tip.body);
                            self.record_entry(transaction, tip.sequence, digest)?;
                        }
                    }
                }
                Ok(())
            })?;
            self.truncate_log();
        }
        Ok(())
    }

    /// Requests the entry with `tip` if it belongs to a damaged or lost tip of an earlier release, and
    /// returns whether it does.
    pub(super) fn request_earlier_entry(
        &self,
        transaction: &Connection,
        tip: &OpenedTip,
    ) -> rusqlite::Result<bool> {
        let replace_request = |digest: Digest, successors: &[Digest]| {
            if !self.is_requested(transaction, digest)? {
                return Ok(false);
            }
            let digest = self.blind_digest(digest);
            for &successor in successors {
                let sql = "INSERT INTO tip_entries SELECT min(sequence), ?2, 1 FROM tip_entries
                           WHERE is_missing AND digest = ?1";
                transaction.execute(sql, [digest, self.blind_digest(successor)])?;
            }
            let sql = "DELETE FROM tip_entries WHERE is_missing AND digest = ?1";
            transaction.execute(sql, [digest]).map(|_| true)
        };
        let (index, count) = tip.part.map_or((0, 1), |part| (part.index, part.count));
        let parts = Vec::from_iter((0..count).map(|index| hash_part_index(tip.id, index)));
        let public_ids = [None, tip.manifest.as_ref()].map(|list| tip.id.derive_public_id(list));
        for stored_id in [tip.id].into_iter().chain(public_ids) {
            replace_request(hash_tip_id(stored_id), &parts)?;
        }
        replace_request(hash_part_index(tip.id, index), &[hash_entry(tip)])
    }
}
