# A further version delayed or prevented the removal of a drained cascade

**Found by** a model that checked [the fix of a drained cascade's activation](senders-chosen-during-an-activation.md) on real relays.

**How it showed.** After a version and three restarts of entry relays, `cascade remove` waited again for newsrooms and for the
retention. If three relays of a later group had left before the version, only `--force` removed the cascade, and every inbox then
reported a false gap.

**Cause.** A member is drained only while the epoch's keys name its version, since it cannot know whether a version that it skipped
has the cascade active. New keys take four batches of cover and all three groups. And `drained_batch` was only in memory, so a restart
raised it above those batches.

**Fix.** The authority has the versions in between. It also counts a member that has a `drained_batch` and keys of version K, if every
version from K on is in `versions/` and none has the cascade active. No honest member votes for an activation then: those below K vote
for the decided stage, and the others by their directory. Members behave as before, so the tracing attack stays closed.

A member now stores `drained_batch`. It deletes the record in the write that returns it to service, and when it starts on an old disk.

**Rejected,** by reading: a member that extends its drain through consecutive versions fails once it skips one. A new value in the
directory needs every signer to upgrade first.

**Cost.** The member's storage has format 3, since an earlier build would discard a log with an unknown record. `qmix status` has
no earlier versions, so it still shows `draining` while a later group is down. So does `cascade remove`, if a restored working directory
lacks one of them.

**Tests.** `version_and_restart_do_not_raise_the_drained_batch` and
`cascade_with_a_stopped_group_stays_removable_after_a_version_and_restarts` were expected failures. The second now asserts the
authority's condition instead of `is_drained`. New are `members_with_older_keys_count_as_drained_only_if_no_version_since_was_active`,
`stored_drained_batch_does_not_outlast_an_activation_or_an_old_disk` and
`relay_reports_no_drain_from_a_member_status_that_predates_its_directory`.

**Other instances.** `cascade standby` uses the same check.
