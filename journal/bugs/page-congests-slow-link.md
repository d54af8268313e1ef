# A page congested its own link and refused its tips

**Found by** a model tester who checked [the votes of a health check](one-gateway-decides-health-check.md). At 32 to 36
kbit/s, the page no longer saved a tip.

**Cause.** The page answered slowness with more traffic. A late answer causes a hedge to two more members, and lets the
recent votes expire, so each slot opened three or more connections. Slots went on at a fixed rate, so the link's queue
never drained. Votes only raised the rate at which this starts. An earlier attempt, with fewer requests for votes, did not
cure it.

**Fix.** The page skips its slots while f+1 members of one group have left a health request unanswered for the hedge
delay, and no later request has an answer. Two silent members cannot cause that. Neither can a dead cascade or a slow Tor
circuit while other requests are answered. A page that misses batches would stand out by being in all those of one tip,
so it holds later parts and follow-ups for eight intervals after a skipped slot.

One run with one group, links shaped by `tc`, and 45 s for a tip:

| kbit/s | 16 | 24 | 32 | 34 | 36 | 48 |
|---|---|---|---|---|---|---|
| Before the votes | refused | saved | saved | saved | saved | saved |
| With the votes | refused | refused | refused | refused | refused | saved |
| With this fix | saved | saved | saved | saved | saved | saved |

**Several cascades.** A model tester of the clients found the same collapse with four active cascades, at up to 88 kbit/s,
and through Tor after an outage or with round trips of 1 s. The rule above saved the tip at 56 kbit/s, after 29 s. It did
not help through a private Tor network, where some later requests pass the earlier ones. The page kept 300 to 465 open
files, and its tip was still queued after 40 s. So it also skips slots while too many health checks run.
Every covered cascade must have its share of those, so a dead one stops no other. With a limit of 32, the same run
had at most 168 open files, and saved the tip within 20 s. After an outage of 30 s, the page was at its full rate within 20 s.

A model tester who checked that found it too low. With two silent members in each of four cascades, a page through a
proxy skipped a fifth of its slots and held a long tip for good. The limit is now 56, and that run skips none. That brought back
the case with round trips of 1 s, which had [another cause](circuit-delay-expires-votes.md). The rule also
[took latency for a queue](latency-counts-as-congestion.md).

**Cost.** After its link was down without errors, a page resumes only once a waiting request is answered or times out. Whoever
delays all of a page's connections makes it skip slots, as dropping them did before. Through Tor with four cascades,
checks that take 11.2 s on average in all of them reach the limit without any queue (calculated). Later parts then wait
for the source's choice.

**Tests.** `page_starts_no_packet_and_holds_a_follow_up_while_its_link_is_congested`,
`congestion_needs_three_overdue_members_of_one_group_and_no_later_answer`, `page_runs_at_most_56_health_checks`,
`check_limit_is_reached_only_once_every_covered_cascade_has_its_share`.
