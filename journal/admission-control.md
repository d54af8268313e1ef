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
`docs/entry.md` says so.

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
