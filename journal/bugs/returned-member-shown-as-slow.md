# A member that was down during a drain was shown as slow for good

**Found by** a model tester of the operators' tools.

**Cause.** Its peers counted the batches without a fragment from it, also while it was down. Only a new fragment reset
that count, and a drained cascade has none.

**Fix.** The count of an unreachable member is dropped.

**Test.** `member_that_returns_to_an_idle_cascade_is_not_slow`.
