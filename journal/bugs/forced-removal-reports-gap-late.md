# After a forced removal, inboxes reported the gap only when the service ended

**Found.** A model tester of the exit group's fixes lost six members and the disk of the seventh. After
`cascade remove --force`, a saved tip was lost, and `fetch` exited with 0 and no notice.

**Cause.** The cascade had a custodian, and inboxes looked only at ended cascades. The second `cascade remove` comes a week or
two later, if at all.

**Fix.** The directory has the version that removed an undrained cascade, and each inbox with an older key reports it at once. A
dismissed notice of this kind keeps its row, so that it does not return.

**Cost.** Such an inbox reports the possible gap twice: at the removal, and at the end of the service.

**Tests.** `undrained_cascade_is_reported_once_while_a_custodian_serves_it`,
`forced_removal_to_a_custodian_gives_no_last_batch_and_later_batches_are_awaited`.

**Other instances.** A key that was added between the two removals got a false notice at the second. The same version now
prevents that.
