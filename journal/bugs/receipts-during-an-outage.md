# A cascade that could not deliver went on signing receipts

**Found by** three model testers. With two members killed and a third one's peer port closed, receipts continued for
62 s, and for 64 s with three exit ports closed to the middle group. Two cheating gateways got receipts for 19 of 28 tips
during an outage. An entry group that could not decide signed them for as long as the tests ran.

**Causes.** A member counted toward the quorum while its own heartbeats arrived, whatever it received. Only a member's
own gateway looked at the cascade's state. The admission window timed only decided batches.

**Fix.** A heartbeat says whether its sender hears a quorum of its group and f+1 members of the previous one, and a
change is sent at once. A gateway also refuses once packets have waited for 15 s without a decision. In both cases
members acknowledge no block from 0.8 s later. A source that has heard of an outage needs f+1 acceptances,
and `source send` always does. For the page, see [its health check](one-gateway-decides-health-check.md).

The second rule cannot act within 5 s: a batch's wait and an agreement with two stalling leaders take 10 s.

**Cost.** The peer protocol changes. A packet that a gateway took in the last moment stays pending until the outage
ends, where it used to get a receipt.

**Tests.** `member_that_receives_nothing_counts_as_unreachable_beside_crashed_ones`,
`members_that_receive_nothing_from_the_previous_group_count_as_unreachable`,
`byzantine_gateway_gets_no_acknowledgement_during_an_outage`,
`group_that_decides_no_batch_signs_no_receipts_until_it_does`,
`two_gateways_that_deny_an_outage_get_no_packet_after_a_refusal`,
`two_gateways_that_deny_an_outage_get_no_packet_of_a_source_that_requires_votes`.

**Independent check:** A member halted on its own view alone, while the other gateways still counted it. With three entry
members cut off from the middle group, 0 of 16 tips were saved and 13 stayed pending; release 0.3 saved 15. A member now
halts only if at most f members see no outage (`members_acknowledge_blocks_while_more_than_f_see_no_outage`).
