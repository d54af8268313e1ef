# A temporary read error made a command discard an intact table

- **Found by:** a model tester of the clients, who made the reads of one page fail with EIO during one `list`.
- **How it showed:** `fetch` printed all 8 tips again, or the notices were gone. The file failed SQLite's integrity check until a restore.
- **Cause:** The repair of tables without tips took every finding of that check for damage, and SQLite reports EIO with the same code.
- **Fix:** A finding whose text names a failed read causes no repair.
- **Cost:** If such a page stays unreadable, the commands that need it fail until a backup and a restore, as they did before that repair existed.
  The texts are those of the bundled SQLite, and the test shows a change of the main one.
- **Test:** `test_read_error_resets_no_table`.
- **Other instances:** The schema's repair changes only texts that it has read. A request for an unreadable tip is cancelled once the tip
  is readable.
