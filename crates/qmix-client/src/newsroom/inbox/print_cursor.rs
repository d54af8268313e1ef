//! The record of the tips that were printed, which all processes share.
//!
//! Printing a tip and recording that cannot be atomic. Printing comes first, so no tip is omitted.

use qmix_crypto::hash_value;

use super::tips::get_current_hour;
use super::{Inbox, StoredTip};
use crate::newsroom::NewsroomError;

/// An incomplete tip is printed this long after the start of the hour in which its last part arrived.
const PART_TIMEOUT_SECONDS: u64 = 2 * 3600;

impl Inbox {
    /// Calls `print` with each tip for which no earlier call, in any process, has succeeded, unless
    /// the tip has had a part recently and lacks others. Concurrent calls wait for each other. The
    /// second argument of `print` is true for the one tip that a killed process may have printed.
    ///
    /// Progress is fsynced only at the end, so a power loss can repeat more.
    pub fn print_new_tips<E: From<NewsroomError>>(
        &self,
        mut print: impl FnMut(&StoredTip, bool) -> Result<(), E>,
    ) -> Result<(), E> {
        let _lock = self.lock_sidecar_file("lock")?;
        self.print_abandoned_tips(&mut print)?;
        let sql = "SELECT sequence, may_repeat FROM print_cursor";
        let (start, mut may_repeat) =
            self.run(|connection| connection.query_row(sql, [], |row| row.try_into()))?;
        let mut sequence = start;
        let result = self.visit_tips_after(start, |tip| {
            if sequence == start {
                self.write_print_cursor(sequence, true)?;
            }
            print(tip, may_repeat)?;
            (sequence, may_repeat) = (tip.sequence, false);
            Ok(self.write_print_cursor(sequence, true)?)
        });
        self.write_print_cursor(sequence, may_repeat)?;
        self.truncate_log()?;
        result
    }

    /// Prints the incomplete tips whose parts have stopped. The cursor skips incomplete tips, so
    /// two hashes in `tip_digests` record the start and the end of each one's output.
    fn print_abandoned_tips<E: From<NewsroomError>>(
        &self,
        mut print: impl FnMut(&StoredTip, bool) -> Result<(), E>,
    ) -> Result<(), E> {
        let sql =
            "SELECT sequence FROM tips WHERE long_tip_id IS NOT NULL AND received_at + ?1 <= ?2";
        let mut sequences: Vec<u64> = self.run(|connection| {
            let times = [PART_TIMEOUT_SECONDS, get_current_hour()];
            connection.prepare_cached(sql)?.query_map(times, |row| row.get(0))?.collect()
        })?;
        sequences.sort();
        for sequence in sequences {
            let [start_digest, end_digest] =
                [false, true].map(|is_end| hash_value("qmix/printed-tip", &(sequence, is_end)));
            if self.run(|connection| self.has_digest(connection, end_digest))? {
                continue;
            }
            let insert_digest = |digest| {
                self.run_transaction(|transaction| self.insert_digest(transaction, digest))
            };
            if let Some(tip) = self.read_tips(&[sequence])?.pop().filter(|tip| !tip.is_damaged) {
                print(&tip, !insert_digest(start_digest)?)?;
                insert_digest(end_digest)?;
            }
        }
        Ok(())
    }

    /// Does not fsync. `may_repeat` refers to the first tip after `sequence`.
    fn write_print_cursor(&self, sequence: u64, may_repeat: bool) -> Result<(), NewsroomError> {
        let sql = "UPDATE print_cursor SET (sequence, may_repeat) = (?1, ?2)";
        self.run(|connection| {
            connection.pragma_update(None, "synchronous", "NORMAL")?;
            let result = connection.execute(sql, (sequence, may_repeat));
            connection.pragma_update(None, "synchronous", "FULL").and(result).map(drop)
        })
    }
}
