# Disks that hung between batches caused no refusal

**Found by:** a model tester of the core's fixes.

**Symptom:** With three middle or exit volumes frozen, 32 of 40 tips got receipts, for about 73 s, and the alarm blamed
the links. A hung read raised no alarm either.

**Cause:** Only a commit of records was timed and held back heartbeats. The first write of a batch is a blob, and no
record follows until it is durable. Between batches a member writes nothing at all.

**Fix:** The relay times every write of a member, and the reads that hold back its commits. It also syncs one byte of its
lock file every second. While one of these has taken over 3 s, the member raises an alarm, refuses posts at once, and
says so in a heartbeat that waits for no commit. Its peers then do not count it toward the quorum.

**Cost:** One fsync a second, and a heartbeat field. Three disks of a group that each need over 3 s for one write make
the cascade refuse tips for that time.

**Tests:** `member_with_a_hung_blob_write_refuses_tips`, `member_with_a_hung_read_refuses_tips`,
`idle_member_notices_a_hung_disk_and_tells_its_peers_despite_a_pending_commit`,
`stalled_disks_of_more_than_f_members_cause_a_refusal_until_they_resume`.

**Other instances:** A post to a member that was suspended for a failing write got no answer. It is now refused
(`full_disk_delays_effects_and_loses_nothing`). A hung read in the periodic check of the records was suspected later, and ruled
out: with a FIFO in their place, the member reported a stalled disk 3 s after that check began.
