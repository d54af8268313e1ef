# A pending tip can become undecidable

**Found in** the project's own records, and reproduced by a model tester of the leads group. A tip without a receipt
cannot be settled after its cascade is removed. The same happens if the source's clock is more than the retention period
behind, and its gateway offers an epoch of that time.

**What changed.** The source reports that the tip may have arrived, and no longer advises sending it again.

**What stays.** Only the removed entry group had the hashes of its packets, so the client alone cannot fix the first
case. The second is [fixed](one-gateway-decides-health-check.md).

**Test.** `known_issue_pending_tip_cannot_be_settled_after_its_cascade_is_removed`.
