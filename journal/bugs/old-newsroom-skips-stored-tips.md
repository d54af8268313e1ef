# A newsroom of release 0.1 skips tips from a source's outbox

**Found by:** a model that read the project's records; a model tester of earlier leads reproduced it.

**Symptom:** Release 0.1 skipped and acknowledged a tip that a source sent after a restart. The upgraded inbox did not
get it either.

**Cause:** An outbox must seal a tip before its epoch is known, which needs seal version 2. Release 0.1 opens only
version 1.

**Fix:** None yet, and no attempt was coded. The source cannot tell: its outbox hides the recipient. The upgraded inbox
could rewind its cursors and fetch the relays' last 7 days again.

**Test:** `known_issue_newsroom_of_0_1_skips_a_tip_from_an_outbox`, which is expected to fail.
