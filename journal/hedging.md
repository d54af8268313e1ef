# From the submission to the receipt, with cheating gateways

## Problem

Between machines, a receipt took 2.7 s typically and up to 7.6 s with two cheating gateways, and the tips over 30 s were those with a slow receipt. The candidates were
backup gateways, and an earlier or wider hedge.

## Method

The timed simulator, with one group, 42 s of 2,000 tips/s, epochs of 20 s, 1 Gbit/s and `--scale 250`. Each row is 21 runs, one for each faulty pair, of 336 sources each.
A cheating gateway discards packets, and delays every third status until just before the hedge. A cell has the mean of the runs' slowest tips, and the worst. The switches were in a throwaway build.

At this scale a lane's burst is four simulated packets. So an `admission_rate` 10% above the load exaggerates refusals, and one 30% above has almost none. The tables have both.

## What the slowest tips did

- **An honest member counted as a cheater.** One that refused the health check, or was slow, became a suspect, and each suspect narrowed the hedge by one post. After two cheaters, the third post was 4 s later.
- **A cheater delayed a replacement,** which needed the answers of all three members that it had asked.
- **Otherwise they had missed an epoch's last batch.** Their replacements reach the new epoch's second batch with about 2.5 s to spare, and miss its first by over 1 s. So a faster inclusion query gains nothing, and only an earlier hedge does.

## Results

Seconds from the submission to the inbox, and TLS connections per tip. "Fixes" are the first two items above. That build also repeated a refused health check once; see below.

| Rate 30% above the load | `flood` and `stall`, 50 to 300 ms | The same, 300 ms | `silent`, 50 to 300 ms |
|---|---|---|---|
| Hedge at 3.7 s | 17.6; 18.8 s; 1.93 | 21.0; 22.4 s; 1.98 | 16.6; 17.5 s; 1.77 |
| With the fixes | 17.6; 18.9 s; 2.00 | 21.1; 23.3 s; 2.06 | 16.6; 17.5 s; 1.81 |
| **And the hedge at 3.2 s** | 17.1; 18.5 s; 1.92 | 19.5; 22.9 s; 2.26 | 16.2; 17.1 s; 1.77 |
| Or at 2.7 s | 16.6; 18.0 s; 1.86 | 18.8; 20.1 s; 3.32 | 15.5; 16.5 s; 1.74 |
| Or ideal backup gateways | 15.4; 16.6 s; 2.95 | 18.3; 21.4 s; 3.21 | 14.0; 15.6 s; 2.93 |

| Rate 10% above the load | | | |
|---|---|---|---|
| Hedge at 3.7 s | 19.6; 21.6 s; 2.24 | 24.4; 31.3 s; 2.66 | 17.8; 20.7 s; 2.03 |
| With the fixes | 18.0; 21.0 s; 2.60 | 22.7; 25.8 s; 3.36 | 16.6; 17.5 s; 2.36 |
| **And the hedge at 3.2 s** | 17.6; 20.1 s; 2.49 | 21.9; 26.6 s; 3.55 | 16.3; 18.4 s; 2.39 |
| Or at 2.7 s | 16.8; 18.7 s; 2.52 | 21.4; 25.7 s; 4.14 | 16.0; 22.1 s; 2.46 |

The first table's runs saved every tip. In the second, 0.2 to 0.5% were not saved on average, with no trend between the builds. At 300 ms, the fixes raised its median receipt from 3.7 to 4.2 s.

Without faults, a tip takes 1.00 connections at 3.2 s, and 1.01 with 300 ms on every link.

"Ideal backup gateways" are only a model: every source posts to two more members 1.5 s after its first post, and an oracle drops the duplicates. They gain 1.2 to 2.2 s over the chosen hedge, but take three connections for every
packet, also without faults. Connections are what a starved entry machine spends its time on, so they lost.

A hedge at 2.7 s lost because that is the median receipt between machines, and at 300 ms most sources then open three connections. The simulator gives every source the mean delay, so it understates both costs.

**The earlier hedge cost capacity in an overload,** where receipts take longer and duplicates displace tips. At twice the capacity of its links, a cascade saved 87% of that capacity, against over 90% with 3.7 s. So each
`Overloaded` answer in the health check now delays the hedge by 0.5 s, which restored the 90% in that one run. A cheater that refuses can use this for one such delay. The tables are from before that rule.

## The signed status

It adds a round trip within the group. With the same scenario and the rate 10% above the load, it raised the median receipt from 2.20 to 2.54 s, partly because only the later build's cheaters delay the status. The slowest tip took
22.7; 27.7 s before and 22.7; 25.6 s after. Those builds had no direct joins. Between machines, a source used to wait for the slowest of three handshakes, and the median rose only from 2.7 to 2.8 s.

## What failed

| Attempt | Outcome |
|---|---|
| Repeating a refused health check once, with a single cascade | 0.27% not saved instead of 0.26%. Removed. |
| Asking further members after 2 s instead of 1.5 s | No gain |
| A hedge that follows the first connection's round trip (on paper) | A cheater chooses that round trip. |
| A longer grace for the last batch (on paper) | It moves up to 1 s from the excluded tips to that batch, which binds the 30 s from the receipt. |

Not built: a flag in the status that lets sources hedge sooner in an epoch's last 3 s. By calculation it gains about 1.2 s for excluded tips, and adds duplicates just before the replacements' burst.
