//! The record of the tips that were printed, which all processes share.
//!
//! Printing a tip and recording that cannot be atomic. Printing comes first, so no tip is omitted.

use super::{Inbox, StoredTip};
use crate::newsroom::NewsroomError;

impl Inbox {
    /// Calls `print` with each complete tip for which no earlier call, in any process, has succeeded.
    /// Concurrent calls wait for each other. The second argument of `print` is true for the one tip
    /// that a killed process may have printed.
    ///
    /// Progress is fsynced only at the end, so a power loss can repeat more.
    pub fn print_new_tips<E: From<NewsroomError>>(
        &self,
        mut print: impl FnMut(&StoredTip, bool) -> Result<(), E>,
    ) -> Result<(), E> {
        let _lock = self.lock_sidecar_file("lock")?;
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
