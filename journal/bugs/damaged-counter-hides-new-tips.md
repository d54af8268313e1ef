# After damage to the tip counter, `fetch` never printed new tips

- **Found by:** a model tester of the clients, who flipped one bit of the row `tips` in `sqlite_sequence` of an emptied inbox.
- **How it showed:** `fetch` printed 0 of 4 new tips and exited with 0. They had numbers that it had printed for other tips.
- **Cause:** SQLite then continues after the highest existing row. No checksum covers the counter, and nothing compared it with the
  record of the printed tips, which has one.
- **Fix:** Each command, and each write of tips, makes that comparison first. A lower or unreadable counter continues far above the
  last printed number, as after a restore.
- **Cost:** Two small reads for each stored segment.
- **Test:** `damaged_counter_hides_no_new_tip_and_repeats_no_printed_number`.
- **Open:** A deleted tip that only the page or `list` has shown leaves no checked record of its number, so a new tip can take that. `fetch`
  prints the new tip (`known_issue_damaged_counter_repeats_a_number_that_fetch_has_not_printed`). The counters of threads and replies
  have no such record either.
- **Attempt:** Each deletion copied the counter to a second row of `sqlite_sequence`, and the comparison used that row too. That repaired damage to the
  counter alone. The known issue's test, which resets every row of that table, still failed. It was dropped: the copy shares the counter's page, has no
  checksum, and adds a write to every deletion, also on a full disk. A checksummed copy needs a new table, and so a migration of every inbox.
