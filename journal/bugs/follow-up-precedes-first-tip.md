# Open: a thread can show a follow-up before its first tip

- **Found by:** a model tester of the clients.
- **How it showed:** With two active cascades and an offline newsroom, a thread had the order 2, 3, 4, 7, 1, 5, 6, 8,
  and tip 1 was labelled a follow-up.
- **Cause:** The inbox orders a thread by arrival. Batches of two cascades have no common order, and a tip has no
  counter.
- **Fix:** None. A source stores nothing about its thread, so it cannot count. Its clock in each tip would show the
  newsroom when the tip was written, and the clock's error. A flag in the padding would put only the first tip right,
  and was not tried.
- **Test:** `known_issue_follow_up_can_precede_the_first_tip_of_its_thread`.
