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
- **Open: the order among follow-ups.** The batches of one cascade are ordered, so an attempt sent all tips of a thread
  through one cascade, chosen by a hash of the passphrase. It [exposed the author](thread-cascade-exposes-author.md), and was
  reverted. Nothing in a tip can safely give the order either. A source stores nothing about its thread, so it cannot count.
  A count for each run would show which tips come from one run. A tip is sealed when it is written, so a time in it, even with a
  secret offset, would show that it waited for a stopped program, and an observer sees who has just started one. What remains is a
  time for each batch that the exit group signs, by which the inbox could merge cascades. That changes the exit's storage, the
  mailbox protocol and the inbox, and was not tried. The test is
  `known_issue_follow_ups_of_a_thread_can_be_shown_in_the_wrong_order`.
