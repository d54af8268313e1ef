# Deleting a tip with a damaged length erased the tips beside it

- **Found by:** a model tester of the clients, with a fuzzer. The [deletion of rows with a damaged header](damage-hides-intact-tips.md) caused it, and
  no release had it.
- **How it showed:** In an inbox of 8 short tips, 17 of 24 flips that raised a row's length cost 1 to 3 intact tips at that row's deletion.
- **Cause:** If SQLite refused a deletion, the inbox overwrote the row without reading it. SQLite then freed and zeroed as many bytes as the false length said.
- **Fix:** That second attempt first runs SQLite's check of the table's pages, which finds cells that overlap or leave a gap. After such a finding the deletion
  fails, and advises a backup and a restore.
- **Cost:** The check reads the whole table. While any of its pages is damaged, no tip with a damaged header can be deleted.
- **Test:** `deletion_of_a_tip_with_a_damaged_length_erases_no_other_tip`.
- **Other instances:** The join of a long tip's parts overwrites only a row that it has read completely, which verifies the length.
