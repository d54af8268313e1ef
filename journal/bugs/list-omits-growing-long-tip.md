# `list` omitted a long tip that got a part while it ran

- **Found by:** a model tester of the clients.
- **How it showed:** With a slow reader, the tip was in the output in neither form, and the exit code was 0.
- **Cause:** The command took the numbers first, and skipped those that no longer existed. Each part renumbers its tip.
- **Fix:** The inbox records which tip each replaced number belongs to, and the output follows that. One snapshot for
  the whole command was rejected: a paused reader would block the erasure of deleted tips.
- **Cost:** One row for each further part, and one lookup for each tip.
- **Test:** `listing_has_a_tip_that_gets_a_part_after_it_was_found`.
- **Other instances:** `export`, `thread` and the page's export share the code. A search missed a tip that was
  renumbered during its scan, and now repeats the scan (`search_has_a_tip_that_gets_a_part_during_it`).
