# New tips waited while an inbox downloaded earlier ones again

- **Found by:** a model tester of the newsroom's fixes. The promise of 30 s had got an exception for it.
- **How it showed:** After one damaged tip, or the conversion of an inbox of 0.1, `serve` read up to 7 days of its bucket
  before any new batch.
- **Cause:** One download served the rescan and the new batches, in order.
- **Fix:** A follower that opens entries runs the rescan as a second download, which ends where the first began. It has at
  most 5 MiB in flight, never pauses the spool's drain, and takes half of the assumed rate of draining. That pace depends
  on no tip. `serve` starts it without the delay that follows an error.
- **Cost:** A rescan in `serve` runs at 4 MiB/s at most. As before, no new batch is acknowledged until it ends.
- **Test:** `new_tip_does_not_wait_for_a_rescan`. It stalls the rescan, and measures no time. The delay on a slow link was
  not measured.
- **Open:** A restored inbox, like one that was offline, still reads its backlog in order
  (`known_issue_new_tip_waits_for_the_backlog_of_a_restored_inbox`).
- **Attempt:** A further download started at the newest batch. The test's new tip then arrived, but a thread of three tips had
  the order 3, 1, 2, because threads are ordered by arrival. That trades a delay for a wrong answer, so it was dropped. Ordering
  them by batch would store what the inbox hides by keeping only the hour. Nor would it show a follow-up in its context, since
  its predecessors are in the backlog. Letting only the first tips of threads pass was not tried. They would still share the
  link and the spool with a download that takes all of both.
