# A flipped bit in a row id hid a tip

**Found by:** a model tester of the newsroom's fixes.

**Symptom:** `list` printed one tip twice, omitted another and exited with 0. `backup` writes no file for such an inbox.

**Cause:** The checks compared only counts and ranges. `VACUUM` keeps the rows' order, so the repair of the copy fails.

**Fix:** A row with its predecessor's id is reported as damaged. Other damage to ids and cell pointers may still go
unnoticed. The backup is not fixed, and no attempt was made.

**Test:** `repeated_row_id_is_reported`; `known_issue_inbox_with_a_repeated_row_id_has_no_backup` is expected to fail.
