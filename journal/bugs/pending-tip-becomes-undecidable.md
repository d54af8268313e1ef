# A pending tip could not be settled after its cascade's removal

**Found in** the project's own records, and reproduced by a model tester of the leads group. A source that went offline
without a receipt could not learn whether its tip had arrived, once a member replacement had removed the cascade.

**Cause.** Only the removed entry group had the hashes of its packets, and its members had stopped.

**Fix.** A drained member has every packet in a closed epoch, whose archive is complete and has checksums. It writes
`removed-entry.toml`, and after the removal the relay signs answers from those archives until its operator deletes
them. The outbox stores the entry group's identities with each packet, and finds their addresses in the other cascades.
A member that was not drained answers nothing, since after `--force` its last batches may never arrive.

Making `cascade remove` wait for a week would have been less code. It would also have kept a dead member's cascade
running, and delayed the repair of its stored tips and replies.

**What stays.** A tip is still unconfirmed if more than f entry members have left the network, were not drained or have
deleted their files, or if release 0.3 stored it.

**Cost.** Outbox format 5, with about 2.5 KB more for each packet.

**Tests.** `pending_tips_arrive_once_after_the_removal_of_their_cascade` on relay processes, and
`pending_tip_is_settled_by_the_remaining_members_of_its_removed_cascade`. The expiry in
`pending_tip_expires_only_if_a_later_directory_lacks_its_cascade` now takes members without the hashes.

**Other instances.** A [forgotten epoch](one-gateway-decides-health-check.md) had the same effect.
A model tester who read the fix found that a repeated `send` beside a page lacked the identities
(`repetition_beside_a_page_settles_the_tip_of_a_removed_cascade`).
