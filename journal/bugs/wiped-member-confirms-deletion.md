# A wiped exit member became the fifth to report a deletion

**Found.** A model tester of the exit group suspected it from the code, and a test reproduced it. Four members retain
nothing and three do. One of the three is wiped, and the other two answer after more than 1.25 s.

**Cause.** The refill skipped what 2f peers had deleted, and never asked again. The member also answered
`DeletedThrough` during its refill. Either way a restored inbox got 2f+1 such answers, and skipped tips that two honest
members had.

**Fix.** A skipped range is now requested from each peer separately, until that peer serves or denies it. The recovery
waits 30 s for this, so two members that are down do not block it, and their pages arrive when they return. The member
answers an inbox with an empty list while it refills, and while f peers have not denied the page, unless the
[group's history](refill-restarts-retention.md) shows that it has expired. Peers mark their reads, and still learn that it lacks the page. A
quorum of 2f+1 peers was rejected: two members that are down would block every recovery, and two cheaters could
lower each skip to one batch.

**Cost.** With a peer down, a member that lacks retained batches is healthy 30 s later. An inbox that reads deleted
batches waits while more than two members are down or refilling, or while two have been down since a third was wiped.
The history ends the last wait for batches that were acknowledged over a week ago, once it is a week old itself.

**Independent check.** A model tester found that the first fix reported the deletion after 30 s, while both holders were
merely down. The timeout now applies only to the member's health.

**Tests.** `wiped_member_waits_for_two_slow_holders_and_claims_no_deletion`,
`wiped_member_recovers_without_two_holders_and_refills_when_they_return`.
`one_peer_that_claims_a_deletion_of_skipped_pages_raises_no_floor` and
`wiped_member_reports_the_deletion_of_an_expired_batch_while_two_peers_are_down` guard the fix.

**Other instances.** The repair of damaged pages had the same quorum, and now uses the same requests. The refill of
unacknowledged pages skips after f+1 answers, of which one honest one proves the acknowledgement.
