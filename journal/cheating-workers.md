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

## Open: stalls with real relays

Two scenarios fail, both through single entry batches that stall in mixing while later ones finish.
The simulator reproduces neither, as nothing there takes long enough to start on-demand mode.

| Scenario | Change | Before | After |
|---|---|---|---|
| `handoff-crash` | Forget a reconnected member's steps; silence does not stretch timeouts; a member that lacks 3 batches gets no layers; 16 fetches per member | 72.8% saved, 53 s | 88.1% saved, 40 s |
| `flood` | In on-demand mode, compute open steps before requested old ones | 40.3% saved, 133 s | Not run again at that rate. At 200 tips/s on a saturated machine: 87.6%, 83 s |

Untested guesses: only the oldest batch runs its timers, so stalls add up; flooders fetch every step
that they hold a key for; and a slow flooder gets its receivers penalized in its place.
