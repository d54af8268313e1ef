# A source's traffic depended on the recipient, or on whether a packet was a tip

**Found by** a model tester of the privacy group. `send` kept a mirror's download open only for a new recipient. The
cover for an unlisted recipient left 3 ms earlier than a tip. `resume` posted unsettled cover again, but not an
unsettled part of a long tip.

**Cause.** The wait for the mirror followed the tip's result. That cover was not stored. A long tip was refused before
its packet was settled.

**Fix.** `send` waits for the mirror only if it has posted nothing. The cover is stored, resumed and replaced like a
tip. Every packet of an outbox leaves at the next multiple of 100 ms after its health check, which also hides the time
to seal a page's tip. `resume` settles a posted part, and refuses only the next one.

**Cost.** Up to 100 ms per packet. A disk whose write ends right at such a multiple can still show a difference.

**Measured** for 140 s on an idle machine, through a proxy: the median time from a page's health check to its post was
103.47 ms for 105 packets of tips and 103.42 ms for 822 of cover (z = 0.2).

**Tests.** `cover_for_an_unlisted_recipient_is_stored_delayed_and_resumed_like_a_tip`,
`resume_settles_a_posted_part_of_a_long_tip_and_starts_no_other`,
`send_closes_the_mirrors_connection_at_once_for_a_recipient_that_is_not_open_yet`.

**Other instances.** The time that `send` gave to earlier tips also depended on the recipient, and so did the wait for
the mirror after a refusal.

**Found by a model tester who checked the fix.** An earlier packet in the outbox counted as a post, so a refused `send`
never waited for a slow mirror. Only the new tip's packets count now.
