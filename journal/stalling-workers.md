# Workers that flood, flap or stall in turn

All runs have 2,000 tips/s, real relays on one shared machine, and 50 to 300 ms stream delays. Each figure is one run.

## Flooders

`flood.toml` failed in most runs. A trace showed that flooders are too busy to mix. They left the plan as lagging, came
back 10 s later and stalled it again. One batch met three plans and took 14.8 s in the entry.

| Change, cumulative | Saved | Slowest tip, from submission |
|---|---|---|
| None (777c173) | 99.99% | 34.0 s |
| Probation for a member that returns (a20fbde) | 100% | 28.4 s |
| A flood of requests is an offense; a source without a manifest is hedged although it sends other objects; subscriptions are spread again (f2d661b) | 100% | 22.4 s |

## One stall after another

The same trace showed two timeouts in a row on one batch. The new `stall` fault does that on purpose in all groups.

| Option | Slowest tip, from its receipt |
|---|---|
| Three workers per layer (68292e2) | 38.3 s, and 82% saved |
| Always four | 21.3 s, but 11 transfers instead of 6 on every quiet day |
| Four after a fault, until a group is saturated | 30.4 s, beside another run. The delayed batches saturate the group that needs the spare. |
| Four after a fault, unless the load was high before it | 22.4 s; 27.3 and 25.8 s with members 0 and 1, and 2 and 4 |

Shorter timeouts were rejected on paper: about 29 s, with false accusations on long TCP links.

With links of 200 Mbit/s, 1,100 tips/s and one crash, spare workers gave 31.4 s. A group with slow downloads now does
without them, which gives 24.3 s.

## The price under rolling crashes

`handoff-crash.toml`, three runs each, with the two rows of each pair side by side on 16 cores each:

| Variant | Slowest tip, from submission | Runs that pass |
|---|---|---|
| Probation and spare workers (4ea2c6f) | 26.4, 29.0, 24.8 s | 3 |
| Spare workers only (e8d8993) | 33.5, 29.6, 30.2 s | 0 |
| Neither (777c173) | 22.8, 21.4, 24.1 s | 3 |
| Probation only (ed915d2) | 25.4, 27.2, 24.2 s | 3 |

I first chose the top row, because it also covers a cheater that feigns a crash just before each timeout. Its next run,
on 14 cores, failed with 30.2 s and 99.88% saved. So 2034000 drops probation, and adds spare workers only after an
accusation and never near a crash. On 13 or 14 cores that took 25.4, 28.9, 26.1 and 28.7 s, and 777c173 took 27.4 s.
`flood.toml` does not need probation once flooders are accused.

On 13 or 14 cores, `stall.toml` and its variant then saved only 95 to 96% in three runs. The stalled batches understated the
drain rate, and the earlier samples had expired after 20 s. With 40 s they saved 99.2%, which still fails, and 100%.
On 27 cores it passes. Above a latency of 22 s the limit shrinks by design; in the queueing model a stall of 16 s refuses 0.3 s
of the load with either window, so no unit test covers the longer one.

## What the review found

| Finding | Fix |
|---|---|
| A cheater that toggled `is_isolated` every 3 ms made honest receivers repeat requests until they ranked as flooders, above the cheaters' own stalls. Tips took up to 74 s in the simulator. | The claim lasts 1.8 s, a flood ranks like other suspicions, and a subscription is spread at most 5 times. The same five cases take 17.6 to 25.4 s. |
| After a failure feigned toward one member, cheaters changed the plan with every heartbeat. | Spare workers stay for 10 s. Probation counted toward flapping until it was dropped. |
| A hedged source counted as slow after it had delivered. | Only incomplete stripes count. |

## Left open

Members derive the plan from heartbeats. While honest members disagree, cheaters can tip the count differently for each,
which no threshold prevents. Deciding the plan in agreement would, but a new plan would then wait for a decision.
No fault does this yet, or combines delays with feigned crashes; on paper either can exceed 30 s.
