# A second active cascade took a long tip's crowd away

**Found by** a model developer, while fixing [the crowd on a busy cascade](long-tip-on-a-busy-cascade.md). The page then
only held a tip's later parts.

**Cause.** Each packet went to one random cascade. With two, a page had 1.4 packets in a batch on average, and missed about
every seventh. The newsroom knows each part's cascade and batch.

**Options.** A page stays a candidate only if it has a packet in the batch of every part.

| Option | Outcome |
|---|---|
| Each page keeps to one cascade | Rejected on paper. The first part then leaves 100 of 200. |
| All pages use the first cascade | Rejected on paper. Tips of `source send` in the others would lose the pages as their crowd. |
| A slot has one packet for each cascade | Chosen. Every cascade sees the pages of a network with one, so the model and its figures apply unchanged. |

A tip, or a retry, takes the place of one of the slot's packets. A packet whose cascade refuses goes to another one, for
tips and cover alike.

**Where holding is the only way.** For 150 of 200 in any of n cascades, most pages must post to all n in every 3.5 s. That
takes n times the traffic, and no cascade carries more pages than a single one would. A network that needs its cascades
for the pages' cover cannot have it, and says so with a longer interval. No design avoids this for every n: a page that
posts to k of them in each batch stays a candidate of a given packet with a probability of k/n, and k is bounded by its link.
Four cascades take about 190 kbit/s, and through Tor five new circuits per second. Tor builds 32 at once, which gives about 10
per second at round trips of 1 s (calculated). With [three circuits for each packet](circuit-delay-expires-votes.md), or 15
per second, a page collapsed. So the limit cannot be much above eight, and each step excludes slower pages from the crowd. Four
is a judgement, and no higher one was run. Sending all tips through four of the cascades would leave the others idle.

**Cost.** A page's traffic, and the network's cover, grow with the number of active cascades. For the seconds in which a
new cascade's version spreads, its first batches lack the pages that do not have it yet.

**Tests.** `each_slot_has_a_packet_for_each_of_four_active_cascades`,
`directory_is_a_risk_with_a_longer_interval_or_a_fifth_active_cascade`, and for five cascades
`test_long_tip_is_held_until_the_source_chooses_to_send_it`. That the crowd is missing there:
`known_issue_follow_up_is_held_for_lack_of_a_crowd_with_five_active_cascades`.
