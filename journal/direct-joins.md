# Direct joins

## Problem

Between 21 machines, `flood` with `stall` broke the cascade at 3,500 tips/s. It had to carry about 5,300 packets/s, and the busiest member sent 9.2 copies of each, so
1 Gbit/s carried 5,840. Six of those copies were joins: four holders each send half of a step, so that any two may be faulty.

A layer's fifth holder is needed only if both cheaters are among the other four. If the holder that it replaces stays excluded for the joiner's whole run of layers, then
either that one is honest, or the joiner is not needed. So that one can send a single copy. The others send only headers, and data still counts only under three equal ones.

## Plans

`d` is a direct join. `hN` is a join of four halves without member N, and no mark one without the previous joiner. `t` is one of five thirds. Copies are those out of the
busiest member, with its lane and its handoff, and those on the busiest path.

| Name | Plan | Member | Path |
|---|---|---|---|
| None | `01 14 24 12 16 26 02 06 36 34 04 05 03 35 15 13 23 25 56 46 45` | 9.2 | 1.0 |
| Ten | `01 12d 02 03d 23 24d 34 35d 45 05d 04 06d 46 14d 13 36d 16 15d 25 26d 56` | 7.2 | 1.5 |
| First nine | `01 12d 02h0 03d 23h2 24d 34h3 45d 35h3 25h4 26d 56h3 05d 06h2 04d 46h2 14d 15h2 16h6 13d 36h5` | 8.2 | 1.5 |
| Even ten | `02 24d 04h0 03d 34h4 35d 56h4 45d 46h3 14d 16h3 06d 01h1 05d 15h1 25d 12h4 13d 23h5 36d 26h5` | 7.2 | 1.5 |
| Ten, thirds | `45 05d 04t 01d 14t 13d 36t 34d 46t 24d 26t 06d 02t 03d 23t 35d 25t 12d 15t 16d 56t` | 7.2 | 1.3 |
| Seven, thirds | `26 23t 12d 01t 13t 34t 46d 36t 06h1 56t 16d 15t 14d 45t 24d 25t 02d 04t 05t 03d 35t` | 7.5 | 1.0 |
| **Nine** | `56 05h3 45d 04h0 01d 16h4 13d 34h6 36d 46h1 24h3 14d 12h6 15d 25h2 35d 23h1 03d 02h2 06d 26h4` | 7.7 | 1.0 |

The last four come from simulated annealing over orders and kinds of joins. Its score weighs the copies of members and paths and the joins in sequence, and it rejects a plan that
any pair can stop. Commit 09fe0521 runs any of them from the variable `QMIX_PLAN`, and 904b131f has "Ten" as the product.

## The simulator

Its paths carried 170 Mbit/s, which was a fit to the tunnels of test machines. They now carry what a relay's connection starts with, a third of the link. `--path-mbit` sets a lower limit.

`qmix-lab simulate attacks`, for 35 s with delays of 50 to 300 ms, epochs of 20 s and an `admission_rate` 10% above the load. Each pair is one run. A cell is the slowest tip from its
receipt in seconds, for the worst pair and as the mean over the pairs. These runs precede the later changes to admission, link shares and newsrooms' downloads.

| Mbit/s; path | Tips/s | Faults | Pairs | None | Ten | First nine | Even ten | Ten, thirds | Seven, thirds | **Nine** |
|---|---|---|---|---|---|---|---|---|---|---|
| 1,000; 333 | 3,500 | `flood`, `stall` | 8 | 27.3; 26.4 * | 22.0; 21.0 | 24.9; 22.5 | 22.9; 21.6 | 22.3; 21.4 | 23.9; 22.7 | 23.2; 21.8 |
| 1,000; 333 | 5,000 | `stall` | 21 | 23.0; 21.5 | 21.3; 19.7 | | | | | 21.7; 19.7 |
| 1,000; 170 | 5,000 | `stall` | 8 | | 29.5; 27.1 | 25.6; 24.1 | 30.2; 28.6 | 29.6; 28.5 | 27.0; 25.2 | 24.4; 23.4 |
| 400; 133 | 1,200 | `flood`, `stall` | 4 | 25.5; 25.0 | 21.7; 20.9 | | | | | 22.9; 22.0 |
| 200; 67 | 450 | `flood`, `stall` | 4 | 27.8; 26.6 | 25.4; 24.1 | | | | | 25.7; 24.1 |

The cell with * has four pairs. The last row saved 99.4 to 99.7% for the worst pair, and the third 93 to 98% in the columns above 29 s. At 4,500 tips/s under both faults, each of the five plans that I ran saturated, and
refused 3 to 13% on average.

## Choice

I first chose "Ten", which wins by about 1 s on paths of a third of the link. Between 21 machines it saved 99.8% of 3,500 tips/s under both faults, against 68% before, and the slowest
took 27.2 s from its receipt. But that was 5 s more than in the simulator, and batches waited 6.3 s for links while no member used over 67% of its own. A congested connection
falls to half of its first rate, which is the 170 Mbit/s of the third row. There "Nine" gains 4 to 5 s, so it replaced "Ten".

**No real run confirms that choice.** The next run between machines, with "Nine" and the new admission controller, saved 77% and took 37.9 s. Its hosts took up to 63% of a relay's
processor time, against 18% before, and batches waited 3.5 s for cores instead of 1.5 s. Their wait for links was 6.7 s. The two plans have not alternated on the same machines.

With "Nine" and the later changes up to ee1d89f3, the simulator gives this on 1,000 Mbit/s:

| Tips/s | Faults | Pairs | Saved, at least | Slowest from the receipt | From the submission |
|---|---|---|---|---|---|
| 3,500 | `flood`, `stall` | 21 | 100% | 22.0 s | 28.8 s |
| 3,900 | The same | 4 | 100% | 23.4 s | **31.2 s** |
| 4,200 | The same | 4 | **96.6%** | 26.0 s | **33.6 s** |
| 5,000 | `silent` | 21 | 100% | 20.8 s | 29.0 s |
| 1,000 | `break_joins` | 21 | 100% | 12.6 s | 17.7 s |

Order 3 had not been released, so the plan replaces it, and existing networks [move to it](layer-order.md#getting-the-order-to-existing-networks) as before.

## What failed

- **Twice the rate on paths with a direct join.** At 4,500 tips/s, "Ten" then refused 15% instead of 6%.
- **Thirds.** They save another 3.3 copies in the group, but none at the busiest member: the handoff loads the five last holders, and the other two cannot take more joins.
- **Ranking plans with real relays on one shared machine.** At a load average of 300, a run at a tenth of the scale waited 18 s for cores.

Four further levers gained nothing. Each ran alone on "Nine", for three pairs at 3,500 tips/s under both faults, with four cores per member. The mean slowest tip took 21.4 s without any.

| Lever | Seconds |
|---|---|
| Run a batch's jobs in the order of step plus slice, as its shards are sent | 21.5 |
| Let a handoff's path carry 1.5 times its seventh of the link | 21.3 |
| Weigh the slice half as much as the step in the order of shards | 21.4 |
| Weigh it twice as much | 21.9 |

**What stands in the way.** Under a flood, 5,000 tips/s are about 8,000 packets/s, and 7.7 copies fill the link at 7,000. The handoff's 2.3 copies are the next bytes to cut. And real
batches wait over 6 s for links, which the simulator does not reproduce: it has no loss and no congestion control.

## Rules that keep it live

- A member requests, computes and keeps every step until the batch is retired. Two cheaters and one honest holder can make it trust the output early, and the handoff still needs it.
- A joiner retries the data only at the leaving holder, and the headers at all. Otherwise each skipped layer would cost two further copies.
- The other holders keep their halves. The joiner requests them once its group has retired no batch for 8 s, and gets them in the lowest class. Counting from the batch's own start
  would trigger that under ordinary load, where a batch can stay open that long. With two silent members and no direct join working, a batch of "Ten" took 30 s longer through two groups.
- The status calls a member slow only for missing headers of layers that it cannot skip.

I expected a group to stop if all direct senders withheld their data. Without further faults it does not even slow down, since the other holders suffice.
