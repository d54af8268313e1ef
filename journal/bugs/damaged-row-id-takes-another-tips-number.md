# A damaged row id takes the number of an intact tip

- **Found by:** a model tester's fuzzer, in 2 of 640 trials with flips in the headers and cell pointers of `tips`.
- **How it shows:** Two rows have one id, and that number shows the damaged row's text, without a mark. `list` exits with 1. By reading, `reply` then
  seals for that row's source.
- **Cause:** SQLite's binary search returns either row. A tip's hash does not cover its number, and `tip_digests` alone suffices to verify it.
- **Open:** No code was tried. A lookup could compare the hash with the number's rows in `tip_entries`, but must not request the intact tip again.
  [A backup and a restore](repeated-row-id-hides-tip.md) give both tips new numbers.
- **Test:** `known_issue_damaged_row_id_takes_the_number_of_an_intact_tip`.
