# A pending tip can become undecidable

**Found in** the project's own records, and reproduced by a model tester of the leads group. A tip without a receipt
cannot be settled after its cascade is removed. The same happens if the source's clock is more than the retention period
behind, and its gateway offers an epoch of that time.

**What changed.** The source reports that the tip may have arrived, and no longer advises sending it again.

**What stays.** Only the removed entry group had the hashes of its packets, so the client alone cannot fix the first
case. In the second, the client could replace a packet that expired seconds after it was built. But the clocks of a
suspended virtual machine stop, so that packet may have been delivered. Asking f+1 members in every first health check
would fix it, and triple the connections of each `source send`; that was not done.

**Tests.** `known_issue_pending_tip_cannot_be_settled_after_its_cascade_is_removed`,
`known_issue_gateway_offers_a_forgotten_epoch_to_a_clock_that_is_weeks_behind`.
