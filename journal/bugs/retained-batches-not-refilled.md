# Recovered exit members lacked the retained batches

**Found.** Two model testers wiped the exit members in turn. A restored inbox then got a gap, minutes after the fetch
and although all members had space.

**Cause.** The refill started at the acknowledged floor.

**Fix.** A second refill follows the first and fetches the acknowledged pages, while the store has space for them. It
starts above the highest batch whose retained file the store has deleted itself, which is now saved, so that members do
not pass expired data back and forth. It skips only what 2f peers have deleted, which is an inbox's rule with this
member counted. The store is incomplete until it ends.

**Cost.** A wiped member downloads up to 7 more days before it is healthy. It keeps those pages for a whole retention
period from then on.

**Tests.** `restored_inbox_gets_its_tips_after_disk_losses_in_turn`.
`expired_batch_is_not_refilled_from_members_that_still_have_it` guards the fix.

**What remains.** Retention still ends early on a member that is short of space. Acknowledged pages must give way to
unacknowledged ones, since the cascade would otherwise refuse tips in order to keep second copies.

**Independent check.** A model tester found that a member with a lost backlog skipped the pages that a newsroom had
fetched after their files expired. A new backlog is now refilled from batch 1, and the bound is saved only after that
(`lost_backlog_is_refilled_with_pages_that_outlive_their_retained_file`).

The same tester suspected that a new custodian, which has no files, refills expired pages at each restart. A test
reproduced it. An expired release now raises the bound too
(`refilled_pages_that_have_expired_are_not_refilled_after_a_restart`).
