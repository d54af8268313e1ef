# When the entry refuses packets

## Problem

The entry must refuse a load of twice the capacity early enough to keep the 30 s deadline, and must
not refuse a 50x ramp that the cascade can carry. It does not know the capacity, and feedback takes
one trip through the cascade, 8 to 20 s. Two flooding lanes must not displace honest tips either.

## Options

The figures come from the queueing model in `entry/tests/admission.rs`, not from relays. Latency is
from decision to exit.

| Rule | Result |
|---|---|
| Backlog at most 19 s of the measured throughput, always | Rejected on paper: below capacity, throughput is the offered load of 12 s ago, and a linear ramp needs up to 7 times that. |
| The same, only when latency is 16 s, or 5 s above the recent minimum | 28.4 s at twice 6,000/s. It refused 3,150 honest packets under a flood. On real links latency also grows with the batch size, which this rule takes for queueing. |
| Only when latency is 19 s, or 2.5 s above that of a batch of similar size | At most 24.5 s in 4 of 5 modelled cascades, no refusal in any ramp or flood. Between machines it refused a cascade that was merely slow (17 to 20 s with members down). |
| The same with 24 s (chosen) | At most 25.9 s and at least 98% of the throughput; no refusal at a base latency of 20 s. |
| The same with 25 s | 26.2 s, which leaves too little for the batch wait and the newsroom. |

The limit includes packets that are not in a batch yet, about 3 s of load. The first model left that
out, which is why 19 s looked sufficient.

## What no rule achieved

With a capacity of 6,000/s, a base latency of 10 s and the default cap, a step to twice the capacity
gave 30.9 s: the second batch is the first evidence, and the excess is admitted by then. The
directory's cap has to match the hardware there. The test sets it for that one case, and
`docs/floods.md` says so.

## Fairness

An equal share of the cap alone lets two flooders hold 160,000 packets, 27 s of a 6,000/s cascade.
So a lane is also held to the (f+1)-th largest lane plus cap / 32. The price: sources that all chose
one gateway would be refused above about 15,000 undelivered packets and move to the next.

That allowance let two flooders put 32,000 packets into one batch. It is now cap / 128, which gave 12,000,
and a lane's packets in no batch are held to twice the third largest lane's plus cap / 512, which gave
5,000.

## A stall during a ramp

Between machines, a 4 s delay of one batch during the ramp to 10,000 tips/s was followed by refusals at
a latency of only 13 s. The drain rate is that of 12 s earlier, a third of the load. The model reproduces
it with 25,690 refusals.

| Rule for queueing | Refusals in that ramp | Slowest at twice 3,000/s |
|---|---|---|
| 2.5 s above a similar batch | 25,690 | under 26 s |
| And twice that delay gives 21 s | 0 | 32.1 s |
| And either that, or two rising latencies in a row (chosen) | 0 | under 26 s |

This was not run between machines again.

`overload.md` continues this with real relays, and removes the need for a fitted cap.

# Admission by rate

Coded push made the cost of a packet constant, so the estimates above and those of `overload.md` were deleted. The
figures below are single runs of the timed simulator with real members: 3 groups of 7, delays of 50 to 300 ms, and
faults at two members of every group. Latency is the slowest tip's, from its receipt.

## What flooding lanes may take

Seven saturated lanes look the same whether two of them flood or not, so any rule gives the five honest ones 5/7 of
the total.

| Option | Outcome |
|---|---|
| The rate is the total, shared fairly | Rejected on paper. Flooders leave 71% of it. |
| The same, with a penalty for a lane that sends past its share | Rejected on paper. A flooder stays just inside, and an honest lane looks guilty after a pause. |
| Each lane gets a fifth of the rate | Chosen. All seven admit 1.4 times the rate, so the declared capacity bounds their sum. |

With a rate of 2,500 and a 50x step to 2,400 tips/s, `kill`, `censor` and `flood` saved 100%. `silent` saved 98.8% with
a burst of 2 s and 99.93% with 3 s. At 1 Gbit/s the capacity binds under `flood`: 100% of 2,250 tips/s, 99.2% of 2,400.

## Declared capacity

| Links, fault | 80% admitted | 90% admitted (chosen) |
|---|---|---|
| 2,400 Mbit/s, `silent` | 8,100 tips/s, 16.5 s | 9,200, 18.0 s |
| 400 Mbit/s, `stall` | 1,080, 25.0 s | 1,210, 24.9 s |
| 200 Mbit/s, `stall` | 430, 28.9 s | 570, 33.1 s. So slow links reserve 1.5 times the cover: 400, 29.0 s. |

At 50 tips/s under `silent`, links of 100, 130, 160 and 200 Mbit/s gave 37.5, 31.8, 26.2 and 23.4 s. My first threshold,
that the cover merely fits, was 90 Mbit/s. It is now 180.

A minimum interval of 2 s instead of 1.5 s admitted 5% more at 1,500 Mbit/s, and added 0.8 to 1.1 s. It stays at 1.5 s.

## The window

Links of 400 Mbit/s are declared as 10,000, and get 2,600 to 3,000 tips/s. Each cell is the second half of a run.

| Window | No faults | `silent` | `stall` |
|---|---|---|---|
| 24 s at the latest batch's rate | 1,553 tips/s, 31.0 s | 1,299, 30.9 s | 925, 50.0 s |
| And paced at the window per latency | 1,374, 30.4 s | 1,227, 29.0 s | 1,035, 37.8 s |
| The rate averaged over 12 s, and the square root of the growth (timed together) | 1,544, 27.6 s | 1,332, 27.4 s | 1,298, 28.5 s |
| 22 s, with an epoch change (chosen) | 1,582, 26.5 s | 1,304, 25.9 s | 1,100, 27.4 s |

Single samples oscillated with a period of 42 s: small batches catch up with large ones, which overstates the rate by 40%.

A window that counts the next batch's cover can never grow from one quiet batch to two. Rounding it up instead let a
cascade with 50 Mbit/s accept late tips for 200 s. Closing it while quiet batches are slow cut that to about 30 s.

## What no rule achieved

If the rate and the declared bandwidth are both too high, the tips of the first 35 s take 42 to 52 s. The only earlier
evidence is a rising latency, which a ramp or the start of a fault shows too.

`link-measurement.md` removes the false bandwidth as a cause.

## Carrying the default rate under any two faults

Two flooding lanes left 2,310 tips/s of 1 Gbit/s to the honest ones, and hedged posts counted toward the rate. Simulator, `--scale 50`,
2,500 tips/s on 1 Gbit/s at the default rate; the last row is at `--scale 175`:

| Change | Case | Before | After |
|---|---|---|---|
| A lane gets back what the replay filter drops of it | `silent` | 98.65% saved | 99.88%; 99.91% with another pair. With a rate of 2,550: 100%; 99.97%. |
| That, and batches wait a third longer above 90% of the capacity | `flood` | 97.15% | 100% |
| Both | Twice the capacity of 400 Mbit/s, `silent` | 1,135 tips/s, 20.5 s | 1,205, 22.6 s |

- A utilization of 96% would give the same in the simulator. A real relay sends at 93% of its link, so I rejected it.
- The refund comes 3 to 4 s after the post. At exactly the rate, that uses up part of the burst once, when the fault starts.
- The first version divided a batch's duplicates among the lanes by size, which gives flooding lanes a part of the refund.
- The longer wait costs 1.4 to 2 s at saturation. Under `stall` that gave 30.4 s on 330 Mbit/s, and 200 Mbit/s gave 30.2 s even without it.
  Slow links now reserve twice the quiet cover from their whole capacity: 27.7 to 29.1 s from 200 to 365 Mbit/s.
- With 300 ms on every link, an overload under `stall` gives 29.1 s at the defaults. It gives 31.0 s without a rate, and 31.2 s on 430 Mbit/s
  (29.5 s without the longer wait). The window then halves the throughput for a while.
