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
- **Order among follow-ups:** This was first called impossible: a source stores nothing about its thread, so it cannot count
  them, and its clock would help to trace it. That overlooked that the batches of one cascade are ordered. The page sends
  a packet to each of up to four cascades anyway, so a thread's tips now take that of one cascade, chosen by a hash of the
  passphrase. The traffic is the same (`tips_of_a_thread_prefer_one_cascade_in_any_order_of_the_list`).
- **Open:** `source send`, and a page that sends one packet per slot, still choose at random. A fixed choice would show the
  gateways which senders continue a thread. A thread also moves when its cascade refuses or is drained, and a tip that a
  restarted page takes from its outbox has no passphrase. The test is
  `known_issue_follow_ups_of_a_thread_can_be_shown_in_the_wrong_order`.
