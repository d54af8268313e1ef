# A wiped exit member became the fifth to report a deletion

**Found.** A model tester of the exit group suspected it from the code, and a test reproduced it. Four members retain
nothing and three do. One of the three is wiped, and the other two answer after more than 1.25 s.

**Cause.** The refill skipped what 2f peers had deleted, and never asked again. The member also answered
`DeletedThrough` during its refill. Either way a restored inbox got 2f+1 such answers, and skipped tips that two honest
members had.

**Fix.** A skipped range is now requested from each peer separately, until that peer serves or denies it. The recovery
waits 30 s for this, so two members that are down do not block it, and their pages arrive when they return. Until then
the member answers an inbox with an empty list. Peers mark their reads, and still learn that it lacks the page. A
quorum of 2f+1 peers was rejected: two members that are down would block every recovery, and two cheaters could
lower each skip to one batch.

**Cost.** With a peer down, a member that lacks retained batches is healthy 30 s later. An inbox that reads deleted
batches waits while more than two members are down or refilling.

**Tests.** `wiped_member_waits_for_two_slow_holders_and_claims_no_deletion`,
`wiped_member_recovers_without_two_holders_and_refills_when_they_return`.
`one_peer_that_claims_a_deletion_of_skipped_pages_raises_no_floor` guards the fix.

**Other instances.** The repair of damaged pages had the same quorum, and now uses the same requests. The refill of
unacknowledged pages skips after f+1 answers, of which one honest one proves the acknowledgement.
