# A pending tip of 0.2 or 0.3 was unconfirmed after its cascade's removal

**Found by** a model tester of the operators' tools, during upgrades. `source resume` could not tell whether the tip had arrived,
although the drained entry relays [still answered](pending-tip-becomes-undecidable.md).

**Cause.** Outbox formats before 5 do not store the entry group's identities, and the directory drops them at the removal. They were not
added to such an entry even while its cascade was listed.

**Fix.** A run takes them from its directory, or from the version that the cache had at its start. A source that was offline during the
removal still has that version. The entry keeps them if the tip stays pending.

**Cost.** A source keeps one more directory version in memory.

**Tests.** `tip_of_0_3_is_settled_if_the_cache_lists_its_removed_cascade`,
`tip_of_0_3_is_settled_if_it_was_resumed_before_the_removal_of_its_cascade`.

**What stays.** If a run has replaced the cache after the removal without resuming the tip, or was killed, nothing that the source has or
can verify names the group (`known_issue_tip_of_0_3_is_unconfirmed_if_no_directory_lists_its_cascade`). A relay's list of the group
would let that relay forge the receipt. The source is told that the tip is unconfirmed, which is true.
