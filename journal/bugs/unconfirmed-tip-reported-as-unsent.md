# The page said that nothing had left of a tip that may have arrived

**Found by** a model developer who followed a model tester's lead. After **Send again** on an unconfirmed tip,
**Discard** said "Nothing of it has left" and removed its passphrase.

**Cause.** Both depended on whether the tip had a packet, and **Send again** drops the expired one.

**Fix.** The run remembers the dropped packet. The file keeps it until a new packet replaces it.

**Tests.** `unconfirmed_tip_that_is_queued_again_may_still_have_arrived`,
`test_discard_of_an_unconfirmed_tip_that_was_queued_again_says_that_it_may_have_arrived`.

**Other instances.** The page also removed the passphrase when such a tip failed.
