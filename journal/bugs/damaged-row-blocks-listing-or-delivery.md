# Two fixes for damaged inboxes hung `list` and blocked new tips

**Found by** a model tester who checked those fixes with flipped bits.

| How it showed | Cause | Fix |
|---|---|---|
| After damage to a row header in `tip_digests`, `list` reported an intact tip as damaged, and every later `fetch` failed. | The lookup's error was attributed to the tip. That started a download, which failed on the same row. | The tip's own copy of the hash is read first. |
| With a long tip's row id raised above the last sequence, `list` and `export` never ended. | The scan repeated while such a row existed. | It also ends when no tip has arrived during it. |

**Test.** `damaged_header_of_a_hash_is_not_taken_for_a_damaged_tip` and
`search_ends_although_the_row_id_of_a_long_tip_is_raised`.
