# An output file that could not be retained never expired

**Found by** a model checker, from the code. A test reproduced it.

**How it showed.** While the move to `retained/` failed, acknowledged output files stayed beyond `retention_hours`, until space was short.

**Cause.** The fix of [a failed sync](failed-sync-deletes-retained-batches.md) keeps such files, and only `retained/` had an expiry.

**Fix.** The file expires as if it had been retained at the first failure, within the same limits of the peers.

**Cost.** None. That time is only in memory, so a restart during the fault starts the period again.

**Test.** `output_file_that_cannot_be_retained_expires`.
