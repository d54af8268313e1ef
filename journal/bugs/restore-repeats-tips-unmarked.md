# After a restore, `fetch` printed tips again without a mark

- **Found by:** a model tester of the newsroom's fixes.
- **How it showed:** A tip that was printed as number 1 after the backup was printed again as 66382000001, without
  `may_repeat`.
- **Cause:** The backup's record of the printed tips was trusted as current.
- **Fix:** A restored inbox marks every tip until a `fetch` has caught up with all cascades. The lost inbox cannot have
  printed a later one.
- **Cost:** That run also marks tips that are new.
- **Test:** `restored_inbox_marks_every_tip_that_the_lost_one_may_have_printed`,
  `test_fetch_marks_tips_as_repeats_until_a_restored_inbox_has_caught_up`. The test of the samples of format version 3
  had required unmarked tips from its backup.
- **Other instances:** A new inbox at a lost one's path marks its tips too.
- **Open:** The repeats themselves. The backup and the relays are the same whether or not the lost inbox printed a tip, so
  a restored inbox either repeats it or may omit it (`known_issue_restored_inbox_prints_tips_again_with_a_mark`).
