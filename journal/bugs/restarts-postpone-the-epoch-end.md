# Entry members that restarted in turn never ended their epoch

**Found by** a model tester of the core, which restarted each entry member once per epoch duration while tips arrived. Keys did
not change, and no reply would have been published.

**Cause.** A member timed the epoch from its own start, and the end needs a majority.

**Fix.** Batches are at least 3.5 s apart, so the number of an epoch's batches bounds its age from below. The ledger has that
number, and a member also asks for the end once the bound reaches the epoch's duration. No format changes.

**Cost.** None. Without restarts the timer expires first.

**Test.** `epoch_ends_while_members_restart_in_turn`.

**An idle cascade** has no batches, so it kept its epoch until a majority had run for one duration. A member now also stores its
running time in the epoch, every 10 s, and adds it up over its restarts. It does so only in the epoch in which it has restarted, so the
run before the first restart does not count. That costs up to 60 small writes after a restart, and a new record in storage format 3.

**Tests.** `idle_epoch_ends_while_members_restart_in_turn`, which was an expected failure, and `restarts_end_no_epoch_early`.

**What remains.** Runs under 10 s do not count (`known_issue_idle_epoch_does_not_end_while_members_restart_within_seconds`). Any
interval between writes leaves such a limit, and the wall clock could end epochs early.

**Other instances.** The retention of epoch archives also restarts its interval, which only keeps them longer.
