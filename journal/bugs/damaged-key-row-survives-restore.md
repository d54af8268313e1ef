# A restore did not repair a key row with wrong lengths

- **Found by:** a model tester of the clients, who flipped bit 7 of the first type byte in the row of `keys`.
- **How it showed:** `fetch` failed and advised a backup and a restore, after which it failed in the same way.
- **Cause:** The lengths still added up, so SQLite's integrity check passed. Only a rebuilt copy dropped invalid keys.
- **Fix:** An invalid key counts as damage in a backup and in a restore, so the copy is rebuilt.
- **Cost:** That of any [lost list of keys](damaged-page-prevents-backup.md).
- **Test:** `restore_repairs_a_key_row_whose_lengths_are_wrong_but_add_up`.
