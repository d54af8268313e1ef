# A rate that follows measured delays

This continues `default-rate.md`.

## Problem

One rate had to hold with 300 ms on every link, so it was 2,006 tips/s on 1 Gbit/s. Links of 50 to 300 ms left 5.7 s unused at 3,000.

## The statistic

No statistic is exact. Two honest members that are far away look like two cheaters that answer late. A nonce keeps a cheater from
seeming nearer than it is, but it can be near, and fall silent later.

| Option | Outcome |
|---|---|
| The mean of the slowest quorum | Rejected on paper. Cheaters touch 11 of 21 links, and move links of 50 to 300 ms to about 277 ms. |
| The mean of the fastest quorum | Rejected on paper. Two cheaters near everyone turn 300 ms into 90. |
| An order statistic over a member's links, and another over the members | Chosen. 300 ms everywhere gives 300, whatever cheaters do. |

Each cell is the median of 1,000 random cascades, in ms. The last column has the 21 faulty pairs on the seven sites of the runs between machines.

| Over links; over members | 50 to 300, no cheater | Cheaters feign 300 | 250 to 300, cheaters feign 0 | Seven sites, cheaters feign 300 |
|---|---|---|---|---|
| Median; median | 175 | 247 | 261 | 230 to 282 |
| Median; third lowest | 161 | 230 | 257 | 203 to 272 |
| Third lowest; median | 155 | 223 | 254 | 189 to 272 |
| Third lowest; third lowest (chosen) | 141 | 203 | 254 | 189 to 263 |

I first built the medians. Cheaters that feign short links reach almost the lowest honest value with any of these, so the lower
statistic costs only 7 ms there, and gains 44 against those that feign long ones. A rate that is too high has the controller behind
it, and one that is too low has nothing. The full rate applies up to 240 ms. On the seven sites, 18 of the 21 pairs cannot lower
it by lying, and silent pairs do not.

The worst case for a raise is four members 50 ms apart, of which two cheat, and three at 300 ms from all. It measures as near. At
3,500 tips/s under `flood` and `stall`, the simulator's controller refused 7%, and the slowest tip took 27.9 s from its receipt.

Links between groups are not measured: only 4 of a batch's 48 delays cross them.

## Members that disagree

Cheaters can tell each member another delay. A gateway with a higher rate than its peers would get its blocks deferred. So members
announce their rates. A gateway applies the third lowest and enforces the third highest, and the honest median lies between those.

## The table

Single runs of the simulator with nine direct joins, `flood` and `stall` by members 1 and 2, and epochs of 20 s. The controller
lowered the rate in none. A simulated packet stands for 40 to 250, which rounds the rate down.

| Mbit/s | Delay, ms | Load; rate | Saved | Slowest from the receipt; from the submission |
|---|---|---|---|---|
| 1,000 | 50 to 300 | 3,500; 3,600 | 100% | 19.9; 26.0 s |
| 1,000 | 300 | 2,500; 2,600 | 100% | 25.3; 31.0 s |
| 400 | 50 to 300 | 1,200; 1,200 | 100% | 17.9; 24.9 s |
| 200 | 50 to 300 | 450; 440 | 99.4% | 21.1; 26.6 s |
| 2,400 | 50 to 300 | 5,000; 5,000 | 100% | 17.0; 22.8 s |

**Real relays did not support these rates.** Between machines whose hosts took 39 to 63% of some processors, under `flood` and `stall`,
3,500 tips/s took 37.9 s from the receipt with 77% saved, and 2,500 on the worst links 34.3 s with 66% saved. The controller first cut the
rate 20 s after the first late tips were saved. So the table has 3,060 and 2,006 from 1,000 Mbit/s up, and 85% of the simulated rates below that.
