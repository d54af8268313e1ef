# Two members' refusals made a source give up

**Found by** a model tester with cheating gateways: in a flood, two false `DiskLow` answers made 9 of 56 tips exit at
once instead of using stamps. The threat model listed a second case: one refusal turned a source away from a draining
cascade, which lets cheaters thin out its last batches.

**Cause.** The source stopped at f+1 failures and took their most frequent reason, so f members chose it. For a draining
cascade it asked one member.

**Fix.** While the stated reasons differ and none has f+1 members, the source keeps asking. It asks f+1 members of a
draining cascade at once, and remembers for that directory version if none accepts.

**Another instance.** A check that needs votes hedged only once, so two silent members could make it time out. It now
hedges again after each offer.

**Cost.** Up to four more connections when reasons differ, and two more, once, for each draining cascade.

**Tests.** `two_false_reasons_do_not_keep_a_source_from_using_stamps`,
`two_members_turn_no_source_away_from_a_draining_cascade`, `two_silent_members_do_not_block_a_check_that_needs_votes`.
