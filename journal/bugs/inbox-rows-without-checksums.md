# Damage to some rows of the inbox went unnoticed

- **Found by:** earlier model reviews, which recorded it as a limit. A model tester reproduced it.
- **How it showed:** A flipped bit in a page's cell count hid a tip from `list`. One in `is_complete` skipped a key's
  tips. One in the data key's page made every tip unreadable.
- **Cause:** Hashes covered only rows that existed, and the other two values had no redundancy.
- **Fix:** Printing, `list`, `export`, `serve` and `backup` compare the table with its index, and report lost tips.
  `is_complete` is a 32-bit pattern. The data key is stored in two tables.
- **Cost:** A scan of the table for each check. `damaged-tip-not-downloaded-again.md` has the recovery.
- **Test:** `lost_row_is_reported_also_after_a_restore`, `flipped_bit_does_not_end_the_download_for_a_replaced_key`,
  `damaged_or_lost_data_key_leaves_the_tips_readable`.
- **Other instances:** A flipped bit in a bound key stops `fetch` with an error. The hour of arrival and the read state
  have no hash.
