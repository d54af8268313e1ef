# An entry member without the epoch's directory stalled its group

**Found by:** a model that read the project's records; a model tester of clients' records reproduced it.

**Symptom:** With one member on a stale mirror and without TCP, and two others killed, no batch was decided, and
gateways gave receipts for 101 s.

**Cause:** The member withheld its report, because its vote could have reversed a deactivation.

**Fix:** It reports, and votes for the stage that the group has decided. Nothing else in a report needs the version.
Sending the directory over the peer links would also have worked, but needs a new transfer of up to 16 MiB.

**Replaced test:** `members_with_an_old_directory_leave_no_new_bucket_without_cover` required the stall. It now requires
that members with the old version cover every bucket, as it did for those with the current one.

**Test:** `member_without_the_version_of_the_keys_completes_the_quorum`,
`member_without_the_version_of_the_keys_does_not_reverse_a_deactivation`.
