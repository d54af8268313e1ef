# Entry members that restarted in turn never ended their epoch

**Found by** a model tester of the core, which restarted each entry member once per epoch duration while tips arrived. Keys did
not change, and no reply would have been published.

**Cause.** A member timed the epoch from its own start, and the end needs a majority.

**Fix.** Batches are at least 3.5 s apart, so the number of an epoch's batches bounds its age from below. The ledger has that
number, and a member also asks for the end once the bound reaches the epoch's duration. No format changes.

**Cost.** None. Without restarts the timer expires first.

**Test.** `epoch_ends_while_members_restart_in_turn`.

**What remains.** A cascade with few batches takes longer, and one with none keeps its epoch until a majority has run for one
duration (`known_issue_idle_epoch_does_not_end_while_members_restart_in_turn`). One open source page is enough for regular
batches. A fix needs the age in a stored record or in the heartbeats, so a new format or peer protocol. It was not attempted.

**Other instances.** The retention of epoch archives also restarts its interval, which only keeps them longer.
