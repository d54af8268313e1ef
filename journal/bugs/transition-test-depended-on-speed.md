# Two tests of the privacy during a drain depended on the machine's speed

**Found by** a model that ran them at a load average of 2,400. With 12 copies on two cores, 11 failed for each of
`sources_that_get_a_version_before_the_relays_stay_in_a_draining_cascade` and
`refusing_cascades_do_not_reduce_the_share_of_a_draining_cascade`.

**Cause.** The first counts the senders of the victim's batch, which closed after 3.5 s of real time, while 40 sources loaded a directory
and posted. In the second, 40 concurrent sources made up to 92 connections each. Those delayed the relays' heartbeats, and the health
answers for which a source waits 1.5 s. A reader also stopped after any pause of 10 s.

**Fix.** The reader waits until the delivered tips equal the receipts. No hedge or health timeout of a source fires within a minute.
The first test pauses the members' clock, so the 40 tips arrive 2 s after the victim's by that clock, however long they take. The second
sends its tips in turn. The numbers of sources and the limits are unchanged.

**Check.** Both fail if sources ignore draining cascades. The second also fails if they ask only one random draining cascade, as they
once did: 0 of 40 senders. Each passes in 12 copies on two cores.

**What remains.** The second fails with a probability of 4 in 100,000, since each of its two rounds needs 8 of 40 random choices. Like
every test of real relays, both fail if the relays stall for several seconds.

**Independent check.** A model found the source counts, limits and delivery assertion unchanged, and one loss: neither test now notices
if the sources' default health timeouts reduce a draining cascade's share. That coverage was the dependence on speed.
