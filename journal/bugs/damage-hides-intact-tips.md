# One flipped bit hid intact tips from `fetch` or the page

**Found by** a model tester of the clients, with flipped bits.

| How it showed | Cause | Fix |
|---|---|---|
| After damage to the index of `tip_entries`, intact tips were reported as damaged, and `fetch` passed them for good. An earlier fix had moved this from `tip_digests`. | One statement read both copies of a hash, and its error was attributed to the tip. | Each copy has its own statement. An error counts as no match, and either match verifies the tip. |
| After damage to one row's header, the page listed no tip and showed no message. | The query for the tip's position in its thread failed the whole request, and the page only logged that. | An unreadable tip has the default position. A thread is listed by its index. The page shows the error of a list request. |
| After a flip in the type of `long_tip_id`, `fetch` omitted the tip and exited with 0. | No hash covers the column by which it skipped incomplete tips. | It skips a tip only if `part_ranges` agrees. |

**Test.** `damage_to_either_table_of_hashes_marks_no_tip_as_damaged`, `unreadable_row_hides_no_other_tip_of_its_thread`,
`flipped_type_of_the_long_tip_column_neither_hides_nor_repeats_a_tip`, and in both browsers
`test_damaged_row_header_hides_no_other_tip` and `test_failed_list_request_is_reported_until_it_succeeds`.

**Deletion.** SQLite reads a row to find its index entries, so a row with a damaged header could not be deleted. After that
error, the deletion now overwrites the row with the values that the indexes have, through an alias of the table that has no
index, and then deletes it in the same transaction. That scans four indexes. The tests are
`tip_with_a_damaged_row_header_is_deleted_and_leaves_an_intact_file` and
`deletion_of_a_row_with_a_damaged_header_changes_no_other_tip`.
