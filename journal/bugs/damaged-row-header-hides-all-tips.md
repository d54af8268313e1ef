# One damaged row header hid all tips and prevented the backup

- **Found by:** a model tester of the newsroom's fixes.
- **How it showed:** After one flipped bit, `list` printed 0 of 5 tips, and `backup` wrote no file.
- **Cause:** SQLite ends a whole statement at such a row.
- **Fix:** Reads then continue row by row, and report that tip as damaged. The backup omits the row, and its restored
  inbox downloads the tip again.
- **Cost:** Such a row cannot be deleted, only left behind by a backup and a restore.
- **Test:** `damaged_row_header_hides_no_other_tip_and_prevents_no_backup`.
- **Other instances:** In the tester's run before this fix, 58 of 735 single flips left no backup, ten of them in an empty
  table. `damaged-page-prevents-backup.md` covers damage to a page, or to a row header of another table.
