# The first check of an archived bucket kept no progress

**Found.** A model tester of the exit group's fixes suspected it from the code. A test reproduced it with a directory, which
uses the same record as S3.

**Cause.** The time up to which a bucket's objects are intact was recorded only after all of them, and not at all with a
damaged one. An outage or a restart repeated the whole download, so a large bucket on an unreliable link never finished.

**Fix.** The objects are checked from the oldest on. The time advances with them up to the first damaged one, and is saved
every minute. Intact objects after a damaged one are remembered until the next start.

**Cost.** None.

**Test.** `check_of_a_bucket_keeps_its_progress_up_to_a_damaged_object`.
