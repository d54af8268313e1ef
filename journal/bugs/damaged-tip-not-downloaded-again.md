# A damaged or lost tip was not downloaded again

- **Found by:** earlier model reviews, which recorded it as a limit. A model tester reproduced the lost row.
- **How it showed:** The inbox reported the loss, and only an earlier backup brought the tip back, although the relays
  still had it.
- **Cause:** The cursor had passed the batch, and the tip's hash would have discarded it like a deleted one.
- **Fix:** A table lists the hashes of each tip's entries until the tip is deleted. Any read that finds a tip changed or
  lost flags them and starts a rescan, which admits each flagged entry once. The hashes themselves stay, because they
  also verify the rows. The new copy is printed with `may_repeat`.
- **Cost:** Inbox format 5, with one more row for each entry. New tips wait behind the rescan. The tips that earlier
  releases stored have no such rows, and stay damaged or lost.
- **Test:** `lost_rows_are_downloaded_again_once_and_a_deleted_tip_is_not`,
  `changed_tips_are_downloaded_again_and_printed_as_repeats`,
  `running_follower_stops_so_that_its_successor_gets_a_changed_tip`.
