# A wiped member was healthy without its epoch archives or its replay filter

**Found by.** A model tester of the agreement and recovery, with relays as separate processes.

**How it showed.** Five members were wiped in turn, each after `qmix status` showed all as healthy. The entry group lost
the archives of over 100 epochs, so a pending tip could not be settled. With 1,400 batches in an epoch, the middle group
lost its replay filter and stopped.

**Cause.** The status, `/health`, the gauge and the decision to discard invalid records each tested only whether the
member signs. A member signs again after a few decisions, which need none of that data.

**Fix.** A member reports `missing_data`: decisions, packets, hash lists, archives and seeds. One function,
`find_recovery_reason`, combines that with its signing state and its bucket store, and every consumer calls it. Batches
that were decided before the start or during the abstention count at once. Later ones count after 10 to 20 s, so that
data in flight does not make the status flap. A member that lacks a retained archive answers `Pending` instead of
`Unknown`.

**Cost.** A wiped entry member is recovering until it has downloaded up to a week of archives. Archives have no
certified digest, so they still need three holders. One that 2f other members lack too is exempt from the status, since
it would otherwise keep a group that lost it under 0.3 unhealthy for a week.

**Test.** `wiping_each_member_as_soon_as_the_last_has_recovered_loses_no_archive`,
`wiped_member_is_recovering_until_it_has_the_replay_filter` and
`member_that_was_down_is_recovering_until_it_has_what_it_missed` fail without the fix. The simulator now requires that
no honest member reports missing data at the end of a run.

**Other instances.** The same mistake applied to a member that was only down, to blocks and inputs of unretired batches,
to seeds, and to a gateway that lost one of its own uncertified blocks. All are covered. The last one's lane still takes
no tips until the epoch ends (`gateway_that_lost_an_uncertified_block_is_recovering_until_the_epoch_ends`).
