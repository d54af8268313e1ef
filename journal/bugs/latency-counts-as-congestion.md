# A direct link's latency counted as congestion

**Found by** a model tester who checked [the skipping of slots](page-congests-slow-link.md). With round trips of 1.5 s and
unlimited bandwidth, a page skipped a third of its slots, and held a long tip's later parts for good.

**Cause.** A request was overdue after the hedge delay of 1.5 s, but an answer takes two round trips without any queue.

**Fix.** A request is overdue only after three times the run's fastest TCP handshake, up to 4.5 s. That applies once an
answer has taken at most 2.25 times that handshake, which shows that latency and not bandwidth explains it. Through a proxy,
the hedge delay of 8 s allows for latency already.

| Estimate of the latency | Result on links shaped by `tc` |
|---|---|
| The fastest answer | Refused the tip at 16 and 24 kbit/s, where it was saved before |
| The fastest TCP handshake | Refused it at 14 to 18 kbit/s in 5 of 6 cases, against none of 6 before. The handshakes probably waited in a queue. |
| Both, if they agree | Saved it from 16 kbit/s, as without the fix. At 14 kbit/s, both refused it. |

With round trips of 1.5 s, the page then showed no skipped slot in 70 s, and saved a tip of three parts in 54 s. That is one run.

**What stays.** The minimum covers the whole run, because that of recent connections would grow with a queue. So a page
that moves to such a link holds later parts until a restart, or until the source sends them. So does one whose round trips
exceed 2.25 s, or whose TCP handshakes a nearby device answers, as some satellite modems do (both by reading).

**A later attempt** took both minimums over the last 20 s, which passed the expected failure below. In one run of 60 s at 16, 20, 24 and
32 kbit/s it saved every tip, and the present code all but that at 16 kbit/s. But it also saved more cover at each rate (26 against 20 packets at
24 kbit/s), so it may have taken the link's queue for latency. No longer run was made, so it was not adopted.

**Tests.** `latency_is_no_congestion_but_a_growing_queue_is`, `round_trip_does_not_count_while_answers_take_much_longer`,
`no_round_trip_disables_the_detection`, and for the rest `known_issue_latency_that_rises_during_a_run_counts_as_congestion`.
