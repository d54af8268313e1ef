# The simulator misjudged a rollback to the disk of an abstaining member

**Found by** a search of 2,800 seeds. Seed 2929 failed with "the sender equivocates".

**Cause.** A member was rolled back twice, the second time to a snapshot from its abstention. A power loss on slow disks had
meanwhile erased its two newer watermarks at all peers. Every reply in the trace has a log index below 2^36 + 100, and the disk had over
1.5 × 2^36, so this is the [documented limit](../../docs/agreement.md#limits) of the recovery check. But the checker knew only the last
*sent* index of a disk, and an abstaining member sends none. It therefore took those old replies for a proof of the rollback.

The seed has another schedule on later commits, and passes. Its faults were run under 200 other schedules: the old checker
counted 403 detected rollbacks, and 202 with the right index. None of those runs equivocated.

**Fix.** A write without a watermark gives the simulated disk its stored index. That alone would have exempted the member from
the checks in 198 of the 200 runs, although it had signed nothing after the snapshot. So a member is now exempt only if it has
sent a watermark that its disk lacks. That is stricter than before: seeds 0 to 299 exempt one member, and earlier searches about 15 in 100 seeds.

**Test.** `disk_of_an_abstaining_member_is_newer_than_the_watermarks_of_its_previous_disk`.

One variation of these faults showed [a bug of the relay](undone-deletion-displaces-a-block.md).
