# Cheaters that kept expired batches prolonged a member's recovery

**Found.** A model fixer, by reading the refill for what two cheaters can do to it. A test reproduced it.

**Cause.** A wiped member refills retained pages from batch 1, and took any valid page that arrived within 1.25 s. Two
peers that never delete, and serve one page a second, kept it recovering for as long as they had batches. Their old
pages could also take the space before the recent ones arrived.

**Fix.** The member first asks all peers, and starts after the batches that 2f of them have deleted. It asks each peer for
those afterwards, and its recovery waits at most 30 s for that.

**Cost.** One more round trip for each missing range. Two honest peers that alone hold much data look the same as those
cheaters, so the member is then healthy before it has all of it.

**Test.** `cheaters_that_serve_expired_batches_slowly_do_not_prolong_a_recovery`.
