# A member that was cut off answered `/health` with 200

**Found by** a model tester of the core, with one peer port closed while the group went through several epochs.

**Cause.** A member learns from f+1 heartbeats that it is behind. It took their absence for being up to date.

**Fix.** A member that hears at most f others of its group is recovering.

**Cost.** With four members of a group down, the other three show as recovering too.

**Test.** `member_that_is_cut_off_is_recovering`.
