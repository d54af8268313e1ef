# A rise of 1,000 tips/s per second

## Problem

In the stand-in's second rehearsal (`stand-in.md`), 129 tips of the rise were late, at a quarter of the full slope. I expected cold links or feeds. The histories show neither:

- The 109 late tips of cascade 1 were in one batch of 3,053, which took 22.5 s from its report to the exit's certificate. Tips were up to 8.5 s old at the report, and reached their inboxes within 1.3 s of the certificate.
- Beside stalling members, a batch of n thousand tips took about 11.2 + 0.87 n² seconds. So these machines can take one batch of about 3,000.
- The set had 3, 4, 6, 8 and 10 cascades after 7.6, 11.1, 12.1, 15.3 and 24.1 s. Each step aimed at no more than twice a load that is an average over 3 s.
- At the peak, cascades with batches of 21 s refused almost no first request. Shedding began at 40% of a lane's stated rate, and the lanes were at 26 to 36%.

## Model

A throwaway event model follows each source through its health checks, with the lanes' buckets, the planner and that formula for a batch's time. For the rehearsal it gives a first opening at 8.1 s instead of
7.6 s, and batches of 827, 2,269, 3,183 and 2,350 tips instead of 922, 2,228, 3,059 and 2,497. Above 3,300 tips, the batch's time is extrapolated. These are means over 10 seeds of the first 14 s, with 48 cascades:

| Change | Late tips | Slowest, s | Largest batch |
|---|---|---|---|
| None | 18,128 | 41.9 | 5,952 |
| Relays state 400 Mbit/s instead of 500 | 11,079 | 38.2 | 5,443 |
| Only the second draw, at any growth of the set | 11,007 | 38.9 | 4,972 |
| Only the long forecast: 40 s, and at most 10 times the load | 929 | 33.4 | 4,810 |
| It is also the condition, for 10 s after an opening | 718 | 32.6 | 4,623 |
| **And a source draws again if the set has doubled during its health check** | 0 | 27.0 | 3,300 |
| With 80 s and 16 times instead | 0 | 26.9 | 3,386 |
| Or with a load that is an average over 1 s | 0 | 25.7 | 2,560 |

What matters is when the set lists the reserves, not when they accept: sources that know the new set leave the old cascades alone. The shorter average was not built, because its noise would also reach
the page interval, whose thresholds are 45 and 50%.

| Rejected on paper | Reason |
|---|---|
| A slow start of the admitted rate | A refused source loses 2.5 to 6 s, and is then late in another cascade. |
| Counting health checks at closed cascades, which come 1.8 s before the posts | They would open cascades without any packet. |

## The real planner

`qmix-protocol/tests/open_set` averaged the load over 1.5 s, and so flattered the old planner. It now uses the members' 3 s. Single runs, with cascades of 942 packets/s:

| Case | Before | After |
|---|---|---|
| 400 to 20,000 tips/s in 20 s: all 48 are listed after | 8 s | 4 s |
| The same: 99.9% wait for a cascade for at most | 5 s | 3 s |
| A burst of 1,000 packets/s for 8 s leaves open | 3 | 18 |
| 2,000 for 5 s | 12 | 48 |
| 3,000 for 8 s | 31 | 48 |
| 8,000 for 10 s | 48 | 48 |
| 700 pages that open in 60 s | 3 | 3 |
| One of two cascades dies at 30% of their rate | 2 | 2 |
| The same at 40% | 3 | 4 |

**So a flood that opens everything is about four times smaller.** The last row had 6 while the load's return after the failure counted as a rise. A rise now counts only above the highest load of the last 20 s.
The remainder comes from the dead cascade's last reports, which count for 3 s beside the load that has moved.

With 48 cascades, the aftershock and the calm passed under three attacks, in 15 to 18 minutes. **Under `Withhold` the test fails,** so the fifth did not run: one cascade closed and opened once more. A set that closed it
lost, 0.2 s later, to another with the same sequence number, and the model had already begun the deactivation. Votes split like that when a closing cascade leaves about 10 s after the previous change. The load was
too low for either forecast to open anything, so by reading this race is older than the long forecast. It is not fixed.

## Between machines (d4dddc27)

One run of 12 cascades had the full slope, up to 5,000 tips/s. The set had 10 cascades after 4.2 s and all 12 after 4.7 s, and the first two cascades' largest batches of the rise had 2,677 and 3,223 tips. The model gives 4.9 s and 3,300.
No tip was late, and the slowest of the rise took 22.8 s. **That time is not this change's own gain:** the build also mixes differently, and a batch computed for 0.33 s instead of 1.49 s. No cascade was slow enough
to shed more than a few sources.

The full stand-in (`stand-in.md`) listed 11 cascades after 4.3 s and all 48 after 8.5 s, and no tip of the rise was late in the first two. **But shedding did not save a cascade whose member suddenly starved.** Cascade 2 took
413 tips/s until 5 s before it left the set, while its entry's time grew from 4 to 16 s. The prediction takes only half of a batch's excess at first, and counts the entry's agreement as a constant 1 s. Decisions took 10 to 16 s
in that cascade and three others. Measuring that time is the next step.

## Shedding

It now starts at 250 packets per batch, whatever the stated rate. In the timed simulator with half a core per member, two silent members and a slower exit member, the slowest tip from its submission took:

| That member's share of its processor | 420 tips/s | 190, which remain beside two cheating gateways | 105, which remain otherwise |
|---|---|---|---|
| 100% | 28.1 s | 30.6 s | 27.3 s |
| 50% | 35.1 s | 34.7 s | 28.4 s |
| 35% | 55.8 s | 34.4 s | 35.7 s |

**Shedding stops a queue from growing, and exposes fewer tips, but does not make a starved cascade fast.** The cover remains, and a batch below 2,000 packets has one slice, which probably explains the first row.
Shedding every source would let whoever delays links leave one alone in a batch.

## Past the limit

In the rehearsal's last phases, gateways reported 4,000 to 7,000 refusals a second for each cascade. An entry group then took 9 to 12 s even for a batch of 350 packets, against about 5 s before.
So refusals had displaced the mixing, and the controller's limit swung between 0 and the full rate. **This is not fixed.**

A refused source makes 22 connections before it posts with a stamp. Checking one cascade instead of two from the second retry on left 16. But a source then took 12.9 s to find a third cascade after its opening, which
`source_waits_for_a_reserve_cascade_before_it_turns_to_stamps` forbids, so I dropped that.

| Further option, on paper | Why it was not built |
|---|---|
| After refusals by four cascades, one request after each of 2, 4, 8 and 16 s | At 1.5 times the capacity a tip makes 6 requests instead of 10. With the pages', that is still about 7,000 refusals a second for each cascade. And with two refusing cheaters in every group, about 40 times more sources would search for 10 s. |
| A limit on the connections that a gateway accepts each second | The kernel still completes them, and a flood at that rate would keep out the sources with stamps. |

Keeping the throughput needs about one request for each refused packet, and so a signal with which f+1 gateways can tell a source when to return.
