//! Joins the parts of a long tip as they arrive, in any order.
//!
//! Each part replaces the incomplete tip by a new, unread one with the next sequence. So the text
//! of a sequence never changes, and a deletion never includes text that its user has not seen.
//!
//! Around a key replacement, the parts of one tip are sealed to different keys of the mailbox. The
//! tip then belongs to a thread of the oldest one, whose thief can read the reply key.

use qmix_crypto::{Digest, TipId, TipPart, hash_value};
use qmix_protocol::context::encode;
use rusqlite::{Connection, OptionalExtension, Row, params};

use super::Inbox;
use super::threads::{find_thread, merge_empty_thread};

/// The byte range of each part in the body of an incomplete tip.
type PartRanges = Vec<Option<(usize, usize)>>;
type Parts = Vec<Option<Vec<u8>>>;

/// Returns the number of missing parts in an encoded [`PartRanges`], or `None` if it is damaged.
pub(super) fn count_missing_parts(part_ranges: &[u8]) -> Option<usize> {
    let ranges: PartRanges = borsh::from_slice(part_ranges).ok()?;
    Some(ranges.iter().filter(|range| range.is_none()).count())
}

impl Inbox {
    /// Returns whether the inbox has never held this part.
    pub(super) fn store_part(
        &self,
        transaction: &Connection,
        tip_id: TipId,
        part: TipPart,
        body: &[u8],
    ) -> rusqlite::Result<bool> {
        if !self
            .insert_digest(transaction, hash_value("qmix/stored-part", &(tip_id, part, body)))?
        {
            return Ok(false);
        }
        let long_tip_digest = hash_value("qmix/long-tip", &(tip_id, part.count, part.reply_key));
        let long_tip_id = self.blind_digest(long_tip_digest);
        let (earlier_parts, earlier_thread_id) =
            self.take_parts(transaction, long_tip_id, part)?.unzip();
        let mut parts = earlier_parts.unwrap_or_else(|| vec![None; part.count.into()]);
        parts[usize::from(part.index)] = Some(body.into());
        let (body, ranges) = join_parts(&parts);
        let earlier_thread_id = earlier_thread_id.flatten();
        let thread_id =
            self.select_thread(transaction, long_tip_digest, part, earlier_thread_id)?;
        if self.store_whole_tip(transaction, tip_id, thread_id, &body)? && ranges.contains(&None) {
            let sql = "UPDATE tips SET long_tip_id = ?1, part_ranges = ?2 WHERE sequence = ?3";
            let values = params![long_tip_id, encode(&ranges), transaction.last_insert_rowid()];
            transaction.prepare_cached(sql)?.execute(values)?;
        }
        if let Some((earlier_id, id)) = earlier_thread_id.zip(thread_id)
            && earlier_id != id
        {
            merge_empty_thread(transaction, earlier_id, id)?;
        }
        Ok(true)
    }

    /// Returns the thread of the oldest key that has received a part of this tip. Digests record
    /// those keys, because a forged part can leave `part` without an incomplete tip to join.
    fn select_thread(
        &self,
        transaction: &Connection,
        long_tip_digest: Digest,
        part: TipPart,
        joined_thread_id: Option<u64>,
    ) -> rusqlite::Result<Option<u64>> {
        if part.count > 1 {
            let hash_key = |key_id| hash_value("qmix/long-tip-key", &(long_tip_digest, key_id));
            for key_id in 0..self.key_id {
                let thread_digest = self.compute_thread_digest(key_id, part.reply_key);
                if let Some(thread_id) = find_thread(transaction, thread_digest)?
                    && (joined_thread_id == Some(thread_id)
                        || self.has_digest(transaction, hash_key(key_id))?)
                {
                    return Ok(Some(thread_id));
                }
            }
            self.insert_digest(transaction, hash_key(self.key_id))?;
        }
        self.ensure_thread(transaction, part.reply_key)
    }

    /// Deletes the incomplete tip with `long_tip_id` and returns its parts and its thread, if it is
    /// intact and lacks `new_part`.
    fn take_parts(
        &self,
        transaction: &Connection,
        long_tip_id: [u8; 32],
        new_part: TipPart,
    ) -> rusqlite::Result<Option<(Parts, Option<u64>)>> {
        let sql =
            "SELECT sequence, part_ranges FROM tips WHERE long_tip_id = ?1 ORDER BY sequence DESC";
        let read_row = |row: &Row| Ok((row.get(0)?, row.get::<_, Vec<u8>>(1).unwrap_or_default()));
        let row = transaction.prepare_cached(sql)?.query_row([long_tip_id], read_row).optional()?;
        let Some((sequence, part_ranges)) = row else { return Ok(None) };
        let parts = (self.read_verified_tip(transaction, sequence)?.filter(|tip| !tip.is_damaged))
            .and_then(|tip| Some((split_body(&tip.body, &part_ranges)?, tip.thread_id)))
            .filter(|(parts, _)| parts.get(usize::from(new_part.index)) == Some(&None));
        if parts.is_some() {
            transaction
                .prepare_cached("DELETE FROM tips WHERE sequence = ?1")?
                .execute([sequence])?;
        }
        Ok(parts)
    }
}

fn join_parts(parts: &Parts) -> (Vec<u8>, PartRanges) {
    let (mut body, mut ranges) = (Vec::new(), Vec::new());
    for (number, part) in (1..).zip(parts) {
        let marker = format!("\n[part {number} of {} is missing]\n", parts.len());
        ranges.push(part.as_ref().map(|bytes| (body.len(), body.len() + bytes.len())));
        body.extend_from_slice(part.as_deref().unwrap_or(marker.as_bytes()));
    }
    (body, ranges)
}

/// Inverts [`join_parts`]. Returns `None` if `part_ranges` is damaged.
fn split_body(body: &[u8], part_ranges: &[u8]) -> Option<Parts> {
    let ranges: PartRanges = borsh::from_slice(part_ranges).ok()?;
    let read_part = |(start, end)| body.get(start..end).map(<[u8]>::to_vec);
    let parts = ranges.iter().map(|range| range.and_then(read_part)).collect();
    (join_parts(&parts).0 == body).then_some(parts)
}
