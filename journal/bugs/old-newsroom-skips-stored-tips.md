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
recipient, and version 1 needs the recipient's key in the epoch of the post.

**Second fix, in 0.5:** An exit relay refuses an acknowledgement that comes over HTTP/1.1 for a key with seal version 1. Only 0.1
sends those: every later release uses HTTP/2, whatever its key. So the relays keep the skipped tips as for an absent newsroom,
until the rescan. Refusing such keys at the sources was rejected, since it would stop the tips for every mailbox that 0.1
created, and sources of 0.4 would not follow. The requests that read a bucket name no key, so 0.1 still sees no error.
The test is `key_with_seal_version_1_acknowledges_only_over_http_2`.
