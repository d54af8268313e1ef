# Disks that hang between batches cause no refusal

**Found by:** a model tester of the core's fixes.

**Symptom:** With three middle or exit volumes frozen, 32 of 40 tips got receipts, for about 73 s, and the alarm blamed
the links.

**Cause:** Only a commit of records is timed and holds back heartbeats. The first write of a batch is a blob, and no
record follows until it is durable.

**Fix:** None yet, and no attempt was made. The oldest pending write of `WriteQueue` should be timed too, and reach the
heartbeat.

**Test:** `known_issue_member_with_a_hung_blob_write_takes_tips`, which is expected to fail.
