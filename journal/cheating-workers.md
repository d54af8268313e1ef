# The cost of workers that lie or withhold

## Problem

With real relays at 200 tips/s, two withholding members per group delayed tips by 43 s. The logs
showed that the group had penalized every honest member as slow, and never the withholders. The
shared machine was too noisy for tuning, so the same fault code now also runs in the simulator
(`run_attack`: 3 groups of 7, 50 to 300 ms, computing takes no time). The worst case is a single batch
that meets the cheaters of all three groups before any is known.

## Steps

Seconds from receipt to the exit store for that batch, over 8 pairs of colluders. Fault-free: 13.2.

| Change | Tamper | Withhold |
|---|---|---|
| Distrust and accuse a source that a hedge beat or that sent wrong data | 14.5 to 48.3 | 20.7 to 49.5 |
| Leave out the minority of a dispute between workers | 13.8 to 18.7 | not affected |
| Fetch small objects from f+1 sources after a hedge, or while an accusation is open | not measured alone | 13.2 to 17.2 |

The last two were measured in one build. A dispute arises only from tampering, but the redundant
fetch may contribute to the tamper figure.

The first step was my wrong guess. It was not enough because a worker has only one or two receivers,
and only the two other workers can see that it lies. Neither makes the f+1 accusers that change the
plan, so a lie cost the 5 s until on-demand mode, twice in each group. The step stays, as it stops
the cost from recurring in later batches.

Rejected on paper: all five holders computing after a dispute (no other three members hold the same
run of layers, so it takes up to 10 attestation rounds); always fetching small batches from three
sources (it triples the traffic of a quiet day).

## Saturated links

With members capped at 100 Mbit/s and 1,000 tips/s offered, relays sent at the cap for 180 s and
delivered 6 batches. Every source missed its deadline, so hedges, redundant fetches, penalties and
on-demand mode all added copies. Timeouts now stretch with each hedge (`transfer/backoff.rs`), and
redundant fetches are limited to 10 MB, since at 16 MB they applied to every batch of 2,000 tips/s.
Reading the send queue's age from the driver was rejected on paper: socket buffers hide it, and a
peer that does not read could inflate it.

At 200 Mbit/s and 2,000 tips/s, the stretched timeouts delivered all 20,882 saved tips within 58 s.
The busiest member still sent about 2.5 times my estimate of what was needed. The 10 MB limit came
after that run and is not measured under a cap.

## Stalls with real relays

I had put the failures of `flood` and `handoff-crash` down to a busy machine. On a quiet one
`handoff-crash` passed (28.0 s), but `flood` and `withhold` failed, and a trace of every request showed
real defects. Each figure is one run at 2,000 tips/s: tips saved, and the slowest from submission.
Changes in one row were measured together.

| Change | `flood` | `withhold` | `handoff-crash` |
|---|---|---|---|
| Before (0460d3c) | 43.9%, 52.6 s | 93.8%, 25.7 s | 100%, 28.0 s |
| Chunks are queued once, oldest batch first, and can be cancelled; the link delay moves ahead of the queue; lanes may lead by cap / 128 | 94.1%, 32.9 s | 82.7%, 29.7 s | 99.9%, 23.3 s |
| All batches time their workers; one budget per peer for repeats; new choice of senders | 72.0%, 54.3 s | | |
| Hedge on a source's rate after 0.8 s | | 100%, 13.5 s | |
| Ranks change only on new evidence; a returned member stays out for 15 s | 75.5%, 50.1 s | | |
| Unplanned requests use the repeat budget | 100%, 22.0 s | | |
| Only withholding or repeated delays demote a source | 100%, 22.6 s | 100%, 15.0 s | |
| More tolerance for large batches (compilers ran alongside) | 80.9%, 36.4 s | 100%, 18.7 s | 98.7%, 31.5 s; quiet: 97.1%, 33.7 s |
| A local 6 s delay replaces the 15 s; a limit on a lane's share of a batch | 100%, 31.5 s | | 94.8%, 29.8 s |
| No delay; fetched steps survive a new plan | | | 94.9%, 31.1 s |
| Only steps that the member would fetch survive; "lagging" lasts 10 s; admission keeps its floor up to 22 s | 100%, 28.7 s | | 100%, 22.9 s |

What the traces showed:

- A repeated request queued its chunks again. The queue overflowed, which signalled a loss, which
  repeated the requests.
- The development link delay made connections sleep on lane blocks, so chunks starved behind them. All
  earlier figures for one machine include that artefact.
- Ranks were the remaining seconds of a penalty. With three members accused, rounding swapped them at
  every heartbeat, and each swap discarded the work in flight.
- One chunk every 1.3 s passed for a saturated link, so the withholder's receivers were left out.
- Flooders fetched every step that they held a key for, which took 111 KB of egress per tip.

Wrong guesses: keeping a returned member out leaves two excluded all the time under rolling crashes. A
local delay is worse, because members then disagree on the plan for its whole length. Keeping every
fetched step deadlocks a member that the new plan makes a worker of that step.

The 28.7 s came from first penalties of 30 s: both slow flooders returned, and one batch took 25 s. I
restored 60 s. That makes such returns rarer and moves the first past the end of this 60 s scenario, but
does not make one cheaper. A member on probation that computes as a fourth worker would; it is not built.
`stalling-workers.md` has what was built instead.

## Sources that refuse

A refusal counted as one tolerated delay, and a source may have one in 6 s. `tests/transfer/delays.rs` runs
one download from two sources in virtual time, with a 50 ms round trip.

| Case | Before | After |
|---|---|---|
| Refusal after 790 ms, a download every 6 s: delayed downloads of 100 (a silent source: 4) | 100 | at most 6 |
| Every source refuses for 10 s: requests | 400 | 10 |
| Refusals of a subscription, then silence: duration of the download | 3.25 s | 0.85 s |
| A refusal followed by the chunks: the receiver's timeouts | 140% | 100% |

A refusal now demotes at once. Treating a late one as withholding was rejected on paper: on a 600 ms round
trip an honest refusal is late too, and the accusation would change the plan. The cost of demoting honest
sources at their rate limit is not measured with real relays.
