# A flipped bit in a row id hid a tip

**Found by:** a model tester of the newsroom's fixes.

**Symptom:** `list` printed one tip twice, omitted another and exited with 0. `backup` wrote no file for such an inbox.

**Cause:** The checks compared only counts and ranges. `VACUUM` keeps the rows' order, so the repair of the copy fails.

**Fix:** A row with its predecessor's id is reported as damaged. That did not cover `list` and `export`, as a rerun
of the tester's script showed, so their check now also compares the sum of the table's ids with that of its index.
If `VACUUM` leaves damage in a backup's copy, every table is created again and filled row by row. Two tips
whose ids are out of order both get new numbers, since either may be the wrong one.

**Cost:** Those two tips move to the end of their threads.

**Test:** `repeated_row_id_is_reported`, `repeated_row_id_fails_a_listing_and_repeats_no_tip`,
`backup_of_an_inbox_with_a_repeated_row_id_has_every_tip_and_no_wrong_number`.

**Other instances:** A hash out of order needs no such rebuild. `backup_of_an_inbox_with_a_hash_out_of_order_restores`
passes without it too.
