# A newsroom of release 0.1 skips tips from a source's outbox

**Found by:** a model that read the project's records; a model tester of earlier leads reproduced it.

**Symptom:** Release 0.1 skipped and acknowledged a tip that a source sent after a restart. The upgraded inbox did not
get it either.

**Cause:** An outbox must seal a tip before its epoch is known, which needs seal version 2. Release 0.1 opens only
version 1.

**Fix:** The conversion of an inbox of 0.1 starts a rescan: a second cursor, from batch 0. The hashes of the stored tips
discard the repeats. Resetting the only cursor was rejected: every batch that the relays have deleted would be reported
as a gap, and the inbox's own acknowledgement as that of a thief.

**Cost:** One more download of the relays' retention, behind which new tips wait. Inbox format 5.

**Test:** `converted_inbox_of_0_1_gets_the_tips_that_it_has_skipped`.

**Open:** Once the relays have deleted an acknowledged batch, no copy of its tips exists. An inbox that another release
has converted no longer shows that it was one of 0.1. The source cannot avoid seal version 2: its outbox hides the
recipient, and version 1 needs the recipient's key in the epoch of the post. The test is
`known_issue_newsroom_of_0_1_skips_a_tip_from_an_outbox`.
