# An inbox of an earlier release did not open on a full disk

- **Found by:** a model tester of the newsroom's fixes.
- **How it showed:** `list`, `export` and `backup` exited with 1, although their output was on another disk.
- **Cause:** Every read needed the conversion to be committed.
- **Fix:** If the conversion finds no room, the command converts a copy in memory. Every write to that copy fails with
  an error that says why.
- **Cost:** Memory of the inbox's size. `serve` and `fetch` still need the conversion, and thus some free space.
- **Test:** `test_inbox_of_an_earlier_format_is_readable_on_a_full_disk`.
- **Check:** A model tester found that with 56 to 208 KiB free, the conversion fitted into the log, and then no command
  opened the inbox, because the checkpoint at each start could not grow the database. That checkpoint exists for its
  fsync of the log, which comes first, so a failed write no longer counts
  (`test_inbox_opens_if_only_its_log_has_room_for_the_conversion`).
