# One controller for slow members

This replaces the window of `static-capacity.md` and `admission-control.md`. The queueing model of the first sections was in turn replaced by
[a limit from the throughput](#a-limit-from-the-throughput).

## Problem

Five rules reacted to late work: a limit from the third slowest processor, a stop after 9 s of the entry's mixing, a window after a
batch of 24 s, its growth limit, and a stop after 60 s. With one starved machine beside two faulty ones, cascades admitted too much for 15 to
25 s, refused everything for 20 to 30 s, and then stayed far below their capacity.

## The signal

| Option | Outcome |
|---|---|
| Each member's own queueing delay, third highest | Rejected on paper. It misses one slow member beside two faulty ones. |
| The highest | Rejected on paper. One cheater sets the rate. |
| The time at which each group certifies each batch | Chosen. Cheaters can add only their share of the delivery bound. |

The entry fits a latency and a cost per packet to each group, runs the admitted batches through that model, and bisects for the highest
rate at which six further batches are in time. The old window oscillated because it did not count work whose effect it had not seen.

## Steps

Single runs of the simulator. "False bandwidth" has links that carry about 2,000 tips/s, a rate of 2,400 and two silent members.

| Change | Case | Before | After |
|---|---|---|---|
| The model, with up to 6 s of each group's time as latency | False bandwidth | Late tips for 50 s | 29.1 s, but 1,085 to 2,571 tips/s with a period of 60 s |
| A latency of 3.5 s during a restriction | The same, in a fluid model | 1,120 to 2,600 | 1,993 to 2,029 |
| The processors' own measurement as a lower bound on the cost | 0.4 cores everywhere | 34.8 s | 26.7 s |
| A group that exceeds the cheaters' bound gets the short latency at once, and its cost falls only with the upper bound | An exit member with 0.3 cores | 37.4 s, then 400 tips/s | 34.3 s, then 750 |
| The disks' own measurement as a lower bound on the latency | Syncs of 1 s | 3,700 late tips | 2,000 |
| An overdue batch counts twice | False bandwidth, direct joins | 30.1 s | 28.9 s, but the limit jumped between 280 and 2,400. It now counts twice only before a restriction. |
| The gateway's bucket grows with the rate, and the target is 3 s lower during a restriction instead of 1.5 s (timed together) | The same | 31.1 s | 29.9 s |

## Wrong guesses

- I expected feedback alone to replace the processors' limit. The first two batches of an overload are admitted before any is slow.
- A full downlink does not show as a flat rate of arrival: shards finish in lumps, and the members behind a slow one look the same. The
  time from a header to its shards does show it.
- The status's silent members cannot tell whether a group needs its slow one. They take eight batches to appear.
- Small batches do not measure a slow downlink. Its cost fell to 40% of the true one, and the rate cycled between 0 and 2,700.

## Results

These runs had a rate of 3,600. One honest member becomes slow beside two stalling ones. At 1,800 tips/s, where the next cascade opens, a third of 3 cores, syncs
of 250 ms and half of a link together cause no refusal and no late tip. Each of them at 3,500 tips/s:

| Slow member | Saved | Slowest from the receipt |
|---|---|---|
| A third of 3 cores | 93.7% | 25.1 s |
| Syncs of 250 ms | 100% | 17.3 s |
| Half of its link | 100% | 15.4 s |

With real relays on one busy machine, `links/slow-syncs.toml` refused all tips from about 5 s after the fault until 10 s after its end,
and the alarm named the disks. The tips in flight took up to 46.8 s.

## What no rule achieved

- **Tips in flight.** A group shows its slowness after 6 to 8 s, and three or four further batches are admitted by then. An entry member
  with 0.6 cores at 2,857 tips/s gave 34.1 s, and a downlink of 80 Mbit/s at 2,400 gave 45 s.
- **The dip.** While that backlog drains, the limit is near its floor for 7 to 14 s. With a rate of 5,500, a load of 6,000, `flood` and `stall`, the
  cascade saved 771 to 3,600 tips/s in the periods of 7 s after the first cut, and the slowest tip took 31.5 s.
- **A smooth limit.** Under a false bandwidth, periods of 10 s still vary by up to 40% with small changes of the constants. With a time
  constant of 10 s for a rise, the test's run stays within 25% and above 90% of the capacity; with 6 s it kept 87%.
- **Processors that are far too slow from the start,** with two stalling members: 33 s. No batch has measured them yet.
- **Members that withhold only their reports** are no slow machines. Nothing shows them before a report is due.

# A limit from the throughput

## Problem

Between machines, the model reacted to single slow batches, and then for far too long. On the worst links at 1,967 tips/s it cut to its floor although no tip had
taken over 29.2 s from its receipt, and stayed at 25 to 40% for 20 s. It saved 72%, where a build without it saved all on the same machines.

The simulator had not shown that, because its batches vary by about 1 s and real ones by 7 s. It also takes a minute per run. So I wrote a
queueing model with log-normal times, whose medians and maxima resemble those runs'. It reproduced the cut, and runs in a millisecond. Three causes:

- The first refusal lowered the target by 3.5 s and raised all cost estimates at once.
- The limit rose with a time constant of 10 s, so a cut for one batch lasted for five.
- A cost's error was multiplied by the up to 14 batches of the prediction.

## Options

Each cell has the percentages of the load that were saved, and that were saved but late, over 40 seeds. In the last three columns, a group needs 2.1 or 1.3 times the batch
interval for a full batch, during 120 of 210 s.

| Controller | Busy, near links | Worst links | Entry, 2.1 | Exit, 1.3 | All groups, 1.3 |
|---|---|---|---|---|---|
| The model with two modes | 90.1; 0 | 85.5; 0 | 59.7; 3.0 | 78.3; 0.5 | 71.5; 2.0 |
| One mode, constants by hand | 96.7; 0 | 94.3; 0.2 | 60.5; 6.6 | 80.9; 3.3 | 72.1; 5.4 |
| One mode, constants from a random search | 97.2; 0 | 97.1; 0.2 | 62.1; 4.6 | 82.4; 1.7 | 76.8; 4.3 |
| Throughput and Little's law (chosen) | 96.9; 0 | 97.4; 0.2 | 62.4; 4.0 | 82.7; 1.1 | 76.0; 4.9 |

The chosen one needs no bisection and no model of a queue. **It trades late tips at a large slowdown's onset for far fewer needless refusals.** The old one
was earlier there partly because it was already cutting. Shedding (`request-priorities.md`) now takes the early, uncertain part where there is another cascade.

The searches of both designs moved the rise to its lower bound of 1 s, which I had not expected: the gateways' buckets already smooth the limit. Changing any one constant by a fifth
of its range moved the search's loss by at most 5%. `controller/tests.rs` has a simpler form of that model.

## What failed

| Attempt | Outcome |
|---|---|
| One mode with a rise of 10 s, in the simulator | 33.6 s under a false bandwidth, against 28.6 s |
| Forgetting the capacity once the queue has drained | In the model, the rate cycled between 30 and 93% of the load. |
| A throughput over a fixed 7 s | A slow member finishes four batches together, which doubled the estimate. The time constant now grows with the batches' time. |
| Costs alone for slow disks | Refusals came after over 10 s. Writes delay an empty batch as much as a full one, so they now close the cascade directly. |
| Proportional to the observed delay (on paper) | The exit's delay shows a change of the rate 20 s later, so any useful gain oscillates. |

## What remains

Tips in flight are still late when a member becomes much too slow: a group proves that after 7 to 9 s. In the simulator at 2,800 tips/s beside two
faulty members, a middle member with 0.45 cores gave 33.9 s, and an exit member with 0.75 cores under `flood` 38.3 s. The old model gave 32.9 and 39.4 s, and saved 63 and 55%
instead of 68 and 65%. Those runs had the throughput over a fixed 7 s.

Between machines, at 3,500 tips/s under `flood` and `stall` with a saturated exit group, one run of each build:

| Controller | Saved | Slowest from the submission |
|---|---|---|
| The model with two modes | 67% | 38.2 s |
| Throughput | 88.8% | 35.2 s, and 29.1 s from the receipt |

It still refused all tips for 4 s once, while the admitted ones took at most 28.6 s from their submission. My explanation, which the report cannot confirm: the small batch from an earlier cut
waited in the exit beside large ones, and so overstated the cost. In the queueing model, with a lumpy exit group, each remedy saved up to 2.4 points more and made up to 1.2 points more late. So I kept none:

| Remedy | Saved; late, % |
|---|---|
| None | 69.1; 5.9 |
| Count the work on the batches behind the oldest | 70.2; 7.1 |
| Predict at most 4 s above the observed times | 71.4; 7.1 |
| Correct a distance from the target in 16 s instead of 10.5 s | 70.5; 6.4 |

`links/slow-members-full-rate.toml` has a third of a processor, syncs of 250 ms and half of a link in one group each, beside two stalling members, at 3,000 tips/s. The simulator
saved all tips within 21.4 s of their submission with 6 cores, and 92.9% within 29.7 s with 3 cores.

# The closing after a flood's onset

## Problem

Between machines, under `flood` and `stall`, the controller closes the cascade for 4 to 8 s, about 25 s after the onset. **This is not fixed.**
I replayed four runs' batch times through the controller in an open loop. The times count from the receipt of a batch's first packet.

| Run | Time in the run | Predicted | The next batch took | Closed in the replay |
|---|---|---|---|---|
| 3,000 tips/s | 54 s | 40.9 s | 18.7 s | 1.75 s |
| 3,500 tips/s | 54 s | 36.9 s | 24.5 s | 0.5 s |
| 2,000 tips/s, worst links | 50 s | 61.3 s | 22.2 s | 4.25 s |
| 5,000 tips/s, a real overload | 42 s | 44.3 s | 28.2 s | 9.5 s |

The real cut had made those next batches small, so they understate the time without a cut. The replay assumes link delays of 200 and 330 ms.
It lacks the members' measurements of their processors, which may be why it closes for less time than the real runs.

A group works on all of its batches at once, so its certificates understate its throughput while its queue grows. At 3,000 tips/s, the exit's
estimate fell to 2,977 packets/s and was 5,070 eight seconds later. But the real overload starts with the same signal: the middle group's estimate was 3,130 packets/s.

## What failed

I tried about 55 variants in a Python port, whose replay matches the controller's mean limits within 0.2%. The closed time and the mean limit are for the first
three runs, the mean from 30 to 85 s. The last column has the percentage of late tips in a port of the tests' queueing model, over 40 seeds:
an exit group that needs 1.3 batch intervals for a full batch, a middle group that needs 2, and an exit group that needs 2.

| Change | Closed, s | Mean limit, tips/s | Late, % |
|---|---|---|---|
| None | 1.8; 0.5; 4.2 | 2,741; 3,226; 1,657 | 2.2; 6.7; 9.0 |
| At least half of the throughput, until a batch is 24 s past its decision | 0; 0; 0 | 2,840; 3,311; 1,730 | 2.5; 7.6; 10.3 |
| The same with 40%, and a target of 22 s | 0; 0; 0 | 2,802; 3,194; 1,655 | 2.0; 7.0; 9.7 |
| Add half of the change in the work in progress to the throughput | 1.0; 0; 1.2 | 2,842; 3,465; 1,750 | 3.0; 7.6; 10.5 |
| Predict at most 8 s above the observed times | 0; 0; 4.2 | 2,820; 3,267; 1,657 | 2.3; 6.9; 9.6 |
| A batch below 80% of the mean size cannot raise the cost | 1.8; 0.5; 4.2 | 2,741; 3,241; 1,688 | 2.2; 6.7; 9.0 |

Every variant that removed the closing from all three runs made more tips late behind a slow exit group. The first lower bound also removed the closing
from the real overload, and raised the other mean limits by only 3 to 4%. The deadline outranks the saved share, so I kept none, and ran none in the simulator.

The model's groups work on one batch at a time, which is unfavorable to the correction for the work in progress. A further attempt needs a model
of concurrent batches, or a group's report of its progress within a batch.

## The rules at release 0.5

**The controller** limits all lanes together to the slowest group's measured throughput. That limit is a tenth lower for each second by which
the prediction exceeds 23 s, and higher below. It also applies to an overridden `admission_rate`.

- **Cheaters cannot start it.** A group counts as slow only when its batches take longer than two stalling members can cause:
  5.9 to 6.6 s, depending on the delay. A member's own measurement of its processor or disk counts only if the
  group has no quorum of faster members. A gateway applies the third lowest of the members' limits, and allows other lanes the
  third highest.
- **The limit is at least 286 tips/s, or 0,** so that nobody can thin a batch to a few senders by delaying links. It is 0 only
  if two batches in a row were slow, one is late, or three members of a group find themselves slow. The entry then sends one batch of only
  cover at a time, until one is fast enough.
- **Sources learn it before they post.** A posted packet cannot move to another cascade, so a lane takes one more second of the
  unlimited rate after its health checks fail.

While the load reaches the limit, the entry members raise an alarm in their logs and in `qmix status`, such as
`the cascade limits new tips, which would be late; members [4] of group 2 have a slow processor`. It covers the groups that cause the limit, and a member names only itself:

| Its... is slow | If |
|---|---|
| `disk` | Three writes in a row took over 200 ms each. |
| `processor` | It has been peeling for over half of the last seconds. |
| `link` | The shards of three peers arrived over 3 s after their headers. |
