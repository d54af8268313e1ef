# An exit member with a lost or damaged archive was reported as complete

**Found.** A model tester of the exit group emptied or truncated each member's archive in turn, and went on when the
member was healthy and complete. After the seventh, no saved tip arrived, and the bucket was blocked.

**Cause.** An index entry counted as a stored page. Known damage lowered no status field. The archive's scan compared
only names, and nothing read a page before its newsroom did. No check covered a stored certificate's signature.

**Fix.** `BucketStatus::missing_data` names what the store lacks or has not checked, and is part of the definition of a
recovered member, also for the stores of removed cascades. `complete_batch` stays below any damage, and is 0 until the
first checks have ended and during an outage of an archive that has pages. The scan compares sizes, and is retried after
10 s. A background task verifies pages, with their signatures, in the backlog, the retained files and the archive.
Damaged ranges are refilled eight at a time, apart from the regular refill. A start or a skipped batch begins a refill
at once.

**Cost.** A member is healthy a few seconds later after a start, and up to 10 s more with a large store. The checks then
run for at most 2 s a minute in each tier, and download at most 8 MiB a minute from S3. The limit of 10 s was
[removed later](large-store-complete-before-its-check.md).

**Tests.** `lost_objects_keep_the_store_incomplete_until_they_are_refilled`,
`truncated_objects_are_found_without_a_reader`, `altered_objects_are_found_without_a_reader`,
`altered_signature_in_the_backlog_is_found_without_a_reader`,
`damaged_and_lost_retained_files_are_found_without_a_reader`, `store_that_skips_a_batch_is_incomplete_at_once`.

**Other instances.** Reply files and retained batches had the same defect, and have their own entries. Reading the code
showed two more. If the first pages of a repaired object were archived again before its last arrived, that page was
never stored. And the scan could delete an acknowledged object between its upload and its index entry. Both are fixed.

**Independent check.** A model tester found three more. A member whose `[archive]` table was removed stayed incomplete
for ever; it now refills acknowledged pages at once, and the others after an hour if they fit
(`store_whose_archive_is_no_longer_configured_recovers`). So did a member with one object that S3 could not read; an
object that fails twice between working probes is now refilled
(`object_that_a_working_s3_server_cannot_read_is_replaced`). And a custodian whose store failed to open was healthy
(`store_that_cannot_be_opened_is_reported_as_missing`).
