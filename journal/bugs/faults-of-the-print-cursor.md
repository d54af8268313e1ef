# A needless mark in the output of `fetch`, and damage that stopped it

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| A model tester of the rescan | New tips that arrived during a rescan were printed with `may_repeat`. | One upper bound marked every tip before a downloaded copy. | Each copy has its own mark, a hash in `tip_digests`. |
| A model developer | A damaged page of `print_cursor` stopped `fetch`, and one of `block_revisions` stopped `list`, until a backup and a restore. | SQLite can neither write nor drop a table with a damaged page. | Each command and each follower checks the five tables whose loss costs no tip. It removes a damaged one from the schema, and creates it again. Any other damaged page now gives an error that advises a backup. |
| A model developer, by reading | After the cursor's row id had flipped to 0, every `fetch` printed the same tips, unmarked. | The cursor was written to row 1, and read from the first row. | Row 1 is preferred, also in `repeat_end`. |

**Cost.** After the loss of the cursor, `fetch` prints every tip once more, marked. The abandoned pages stay in the file, so
`backup` reports damage until a restore.

**Test.** `new_tip_during_a_rescan_is_not_marked_as_a_repeat`, `damaged_page_of_the_print_cursor_does_not_stop_the_output`,
`damaged_page_of_a_table_without_tips_stops_no_command`, `damaged_revision_stops_no_search`,
`error_at_a_damaged_page_advises_a_backup`, `lowered_row_id_of_the_print_cursor_repeats_no_tip`.
