# A thread showed a follow-up before its first tip

- **Found by:** a model tester of the clients.
- **How it showed:** With two active cascades and an offline newsroom, a thread had the order 2, 3, 4, 7, 1, 5, 6, 8,
  and tip 1 was labelled a follow-up.
- **Cause:** The inbox orders a thread by arrival. Batches of two cascades have no common order, and a tip has no
  counter.
- **Fix:** The source marks a tip with a new passphrase in the padding, which earlier newsrooms ignore. The inbox puts
  that tip first, and labels it as no follow-up.
- **Cost:** A tip that fills its entry has no room for the mark: one of exactly 2,014 bytes, or 9 full parts.
- **Test:** `first_tip_precedes_a_follow_up_that_arrived_before_it`, `only_the_first_tip_of_a_thread_is_marked`,
  `every_part_of_a_first_tip_from_the_page_is_marked`.
- **Open:** The order among follow-ups. A source stores nothing about its thread, so it cannot count them, and the
  certificates of two cascades have no common order. That leaves the source's clock, which would show the newsroom when
  the tip was written and the clock's error, both of which help to trace it. The test is
  `known_issue_follow_ups_of_a_thread_can_be_shown_in_the_wrong_order`.
