# A damaged or lost tip was not downloaded again

- **Found by:** earlier model reviews, which recorded it as a limit. A model tester reproduced the lost row.
- **How it showed:** The inbox reported the loss, and only an earlier backup brought the tip back, although the relays
  still had it.
- **Cause:** The cursor had passed the batch, and the tip's hash would have discarded it like a deleted one.
- **Fix:** A table lists the hashes of each tip's entries until the tip is deleted. Any read that finds a tip changed or
  lost flags them and starts a rescan, which admits each flagged entry once. The hashes themselves stay, because they
  also verify the rows. The new copy is printed with `may_repeat`.
- **Cost:** Inbox format 5, with one more row for each entry. See also `new-tips-wait-for-rescan.md` and
  `earlier-releases-tips-not-downloaded-again.md`.
- **Test:** `lost_rows_are_downloaded_again_once_and_a_deleted_tip_is_not`,
  `changed_tips_are_downloaded_again_and_printed_as_repeats`,
  `running_follower_stops_so_that_its_successor_gets_a_changed_tip`.
- **Check:** A model tester found two regressions of the first version.
  - Damage to the hashes made intact tips look damaged, and the rescan then stored deleted and present tips again. A tip
    is now also verified by its hash in the new table, and a rescan takes only flagged entries, whatever the other
    hashes say (`lost_hashes_repeat_no_tip_and_bring_no_deleted_one_back`).
  - The rescan resumed the download for a retired key, and reported the batches since its retirement as a gap. Such a
    key was then not rescanned at all. It now gets a follower that ends at the key's cursor, acknowledges nothing and
    records no notice (`rescan_of_a_complete_key_reports_no_gap`,
    `damaged_tip_of_a_retired_key_is_downloaded_again_and_a_later_tip_is_not`).
- **Open:** `fetch` prints the new copy although it may have printed the old one
  (`known_issue_damaged_tip_is_printed_again_with_a_mark`).
- **Attempt:** `fetch` recorded a hash for each printed tip, and omitted the copy of such a tip. The test then passed. But the
  copy has a new number, and only its output tells a script that: `reply` refused the printed one as damaged. The change was
  dropped. Storing the copy under the old number was not tried. Tips that earlier releases have printed have no such hash.
