# The conversion of an inbox could fill the disk

- **Found by:** a model tester who checked the newsroom's fixes.
- **How it showed:** After the conversion of an inbox of 0.3 with 47 MB and 20 MB free, the disk was full, no reserve existed,
  and no tip could be deleted. No tip was lost.
- **Cause:** `convert_locked_inbox` ran `VACUUM` until the disk was full. The migration was still only in the log, and the
  database had no room to take it, so the log kept its size.
- **Fix:** The log is emptied after the migration, and `VACUUM` runs only with twice the file's size free.
- **Cost:** Otherwise the first large deletion rewrites the file.
- **Test:** `test_conversion_does_not_fill_a_disk_without_room_for_a_copy`.
