# Open: the conversion of an inbox can fill the disk

- **Found by:** a model tester who checked the newsroom's fixes.
- **How it shows:** After the conversion of an inbox of 0.3 with 47 MB and 20 MB free, the disk is full, no reserve exists,
  and no tip can be deleted. No tip is lost.
- **Likely cause:** `convert_locked_inbox` runs `VACUUM` until the disk is full. The migration is still only in the log, and
  the database has no room to take it, so the log keeps its size.
- **Fix, not tried for lack of time:** Checkpoint after the migration, and run `VACUUM` only with twice the file's size free.
- **Test:** `test_known_issue_conversion_fills_a_disk_without_room_for_a_copy`.
