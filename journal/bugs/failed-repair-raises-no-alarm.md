# A member that could not rewrite a damaged file stayed healthy

**Found by** a model tester of the core, by reading, and reproduced by the tests below.

**Cause.** A running member rewrites damaged records, secrets and blobs from its memory. If that failed, it only logged a
warning, although a restart would lose the data. The first failing blob also ended each pass, so later ones were never
checked.

**Fix.** Until a repair succeeds, the member raises an alarm with the error and counts as recovering. A pass continues
after a failure. The member is not suspended, since it still works from its memory.

**Cost.** The alarm ends with the next pass, 20 s or more after its cause.

**Tests.** `member_is_recovering_with_an_alarm_while_it_cannot_repair_its_files`,
`failed_repair_of_one_blob_does_not_prevent_that_of_another`.

**Other instances.** A failed compaction of the records loses nothing, since the old file stays in use. A fetched epoch
archive is written like any blob, so its failure suspends the member with an alarm.
