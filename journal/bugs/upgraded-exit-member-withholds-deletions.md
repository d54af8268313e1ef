# After an upgrade with two exit members down, the others never confirmed their own deletions

**Found.** A model tester of the operators' tools upgraded five of seven members from 0.1. No inbox received a tip until a
sixth returned.

**Cause.** A converted store looks like one that has lost its acknowledged pages, so it asks its peers for them. While f peers
have not answered, it tells no inbox that those batches are deleted, and an inbox reads in order. The wait that protects a
wiped member's pages introduced this.

**Fix.** The backlog has `settled_floors`, up to which an inbox does not wait for peers that are down. At the conversion they
are the store's floors, but stay below its first stored page: an earlier release already called those batches deleted. The refill still runs.

**Cost.** For a batch that it already lacked at the upgrade, a member waits only 30 s for two silent peers.

**A regression.** The first version also covered the pages that the store still had, so their later loss counted as a deletion. A
model tester of the fix found that in the code (`upgraded_member_that_loses_its_retained_file_waits_for_two_holders`).

**A second one.** That repair lowered the floors at every start, but not after a start with a read error. The same tester
suspected both, and tests reproduced them. If one peer served only batch 1 of the deleted batches, the next start put the floor
at 0, and the stall returned. The table is now empty until the first snapshot, and only an empty one is derived from the floors
(`upgraded_member_reports_its_deletions_after_one_peer_has_served_an_earlier_batch`,
`conversion_after_a_read_error_settles_no_retained_batch`).

**Tests.** `upgraded_member_reports_its_own_deletions_while_two_peers_are_down`,
`refilled_member_reports_a_deletion_after_a_restart_while_two_peers_are_down`.

**Other instances.** A wiped member forgot its peers' answers at each restart, and so waited again if two were down by then. Their
answers now raise the same floors.
