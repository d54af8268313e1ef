# Replacing exit members lost published replies

**Found.** Model testers of the exit group and of the operator's tools replaced the exit members one at a time, by the
guide. No new member got a reply file of the removed cascade. After the seventh, `source replies` printed nothing and
exited with 0.

**Cause.** A new member signs `reply-refill` with its own identity, and its peers verified that against the removed
cascade's committee, which has the replaced member's. Nothing reported the refusals. The new member told readers that
there was no file, and `complete_batch` ignored reply files.

**Fix.** Peers verify the request against the relays that the directory now assigns to the cascade. A store is
incomplete, with `complete_batch` 0 and no `reply_expiry_seconds`, until it has asked its peers for their newest file
and holds every file up to it. It needs 2f+1 answers, or 2f once each peer has answered or failed, since the first 2f
may come from cheaters and other new members. Until it has the newest file, a relay that was not in the committee
answers `reply-status` with 425, so that readers do not count it. A store whose index differs in a new custodian now
restarts with that index.

**Cost.** With two stalled peers, a starting member waits 15 s for them before it is healthy.

**Tests.** `new_custodian_is_complete_only_with_the_reply_files`.

**Other instances.** `reply-refill` is the only signed request between stores. A reply file that was damaged on the disk
of a running member was found only at the next start; it is now written again from memory
(`damaged_and_deleted_reply_files_are_written_again_without_a_restart`).
