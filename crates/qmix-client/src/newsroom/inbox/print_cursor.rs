//! The record of the tips that were printed, which all processes share.

use rusqlite::Connection;

use super::{Inbox, StoredTip};
use crate::newsroom::NewsroomError;

impl Inbox {
    /// Calls `print` with each complete tip for which no earlier call, in any process, has succeeded.
    /// Concurrent calls wait for each other. A killed process repeats at most one tip.
    ///
    /// Progress is fsynced only at the end, so a power loss can repeat more.
    pub fn print_new_tips<E: From<NewsroomError>>(
        &self,
        mut print: impl FnMut(&StoredTip) -> Result<(), E>,
    ) -> Result<(), E> {
        let _lock = self.lock_sidecar_file("lock")?;
        let sql = "SELECT sequence FROM print_cursor";
        let after = self.run(|connection| connection.query_row(sql, [], |row| row.get(0)))?;
        let result = self.visit_tips_after(after, |tip| {
            print(tip)?;
            Ok(self.run(|connection| write_without_fsync(connection, tip.sequence))?)
        });
        self.truncate_log()?;
        result
    }
}

fn write_without_fsync(connection: &Connection, sequence: u64) -> rusqlite::Result<()> {
    connection.pragma_update(None, "synchronous", "NORMAL")?;
    let result = connection.execute("UPDATE print_cursor SET sequence = ?1", [sequence]);
    connection.pragma_update(None, "synchronous", "FULL").and(result).map(drop)
}
