# A test of the privacy during a drain depended on the machine's speed

**Found by** a model that ran it at a load average of 2,400: `sources_that_get_a_version_before_the_relays_stay_in_a_draining_cascade`
saw 2 of 40 senders. With 12 copies on two cores, 11 failed with 0 to 3 senders.

**Cause.** It counted only the victim's batch, which closes after 3.5 s of real time, while 40 sources loaded a directory and posted.
The sources did choose the draining cascade. Its reader also stopped after any pause of 10 s.

**Fix.** The reader now waits until the delivered tips equal the receipts, and the test requires that. Counting the senders of the
whole epoch made all 12 copies pass, but no longer showed the victim's crowd, so the test still counts those of its batch.

**What remains.** That count needs a machine that posts 40 tips within a batch. It passed at a load average of 400 on 32 cores.
`refusing_cascades_do_not_reduce_the_share_of_a_draining_cascade` failed in 11 of 12 copies on two cores, before and
after this change, and passed in 3 of 3. It depends on the product's own timeouts: the relays' heartbeats, and the short wait for
a draining cascade's health.
