# The default rate of layer order 3

## Problem

A cascade admitted 1,010 tips/s on any link from 700 Mbit/s up. The goal was 3,500 on 1,000 Mbit/s, 1,200 on 400 and 450 on 200. The promise of 30 s from the receipt must hold at
the default rate on the worst working links: 300 ms everywhere, 2% loss and router queues of 25 ms, while two members of every group flood and stall.

## The simulator

It has no loss and no router queues, and its paths carry 170 Mbit/s. All runs have 300 ms on every link and epochs of 20 s. Each cell is the slowest tip.

| Mbit/s | Tips/s | Runs | From the receipt | From the submission |
|---|---|---|---|---|
| 1,000 | 1,000; 2,000; 3,000 | `flood` and `stall` from the start, four pairs * | 22.3; 25.2; 29.9 s | 34.9; 36.7; 41.1 s |
| 1,000 | 2,000 | The same from just before the epoch's last batch, all 21 pairs * | 27.2 s | 34.8 s |
| 1,000 | 2,000; 2,400 | Five worst cases of order 2, run with order 3 | 27.0; 28.3 s | 49.2; 51.4 s |
| 1,000 | 2,000 | A search of 12 rounds from the worst of the 21 pairs | 27.6 s | |
| 2,400 | 3,000 | `flood` and `stall`, two pairs * | 28.4 s | 35.0 s |
| 400 | 800; 1,000; 1,200 | The same * | 25.4; 28.2; 30.8 s | 35.4; 35.5; 39.2 s |
| 200 | 250; 350; 450 | The same * | 27.0; 29.0; 31.9 s | 36.2; 39.9; 42.0 s |

Rows with * are from before the exit published early, which gains about 0.5 s. The search adds over 2 s to a fixed attack, so I searched only at 2,000.

## Real relays

All runs have the worst working links at an MTU of 1,500, and members 1 and 2 flood and stall, unless a row says otherwise. Each is a single run of 22 to 45 s.

One machine cannot run this at 1,000 Mbit/s: six flooders alone send 6 Gbit/s of small datagrams. So most runs are **scaled**: bandwidth, load and `min_batch_size` are divided by
the same number. That keeps each transfer's duration, the queues and the number of slices. It divides the computing too, and enlarges everything of a fixed size, such as a
new connection's parity. Scales of 5 and 2.5 agreed within 0.3 s.

| Build and machine | Mbit/s | Tips/s | Scale | Saved | From the receipt | From the submission |
|---|---|---|---|---|---|---|
| Before connections had their own pacer; 32 idle cores without IFMA, 50 to 80% busy | 1,000 | 2,000 | 1 | 60% | **43.9 s** | 51.1 s |
| The same, only `stall` | 1,000 | 2,000 | 1 | 100% | **30.4 s** | 32.7 s |
| The same, both faults | 400 | 800 | 1 | 99.8% | **36.3 s** | 44.1 s |
| The same | 200 | 330 | 1 | 98.6% | **33.9 s** | 39.8 s |
| The same, queues of 500 ms | 200 | 330 | 1 | 99.1% | 28.4 s | 33.5 s |
| With the pacer; priority on 24 cores with IFMA of a shared machine | 1,000 | 2,000 | 5 | 99.99% | 26.3 s | 29.9 s |
| The same | 1,000 | 1,950 | 2.5 | 99.9% | 26.6 s | 32.9 s |
| The same | 1,000 | 2,500 | 5 | 99.9% | 28.3 s | 34.4 s |
| The same, and no connection's rate falls below its first | 1,000 | 2,500 | 5 | 99.8% | **32.5 s** | 38.2 s |
| The same, without that floor | 400 | 648 | 2 | 97.1% | 29.7 s | 31.7 s |
| The same | 200 | 214 | 1 | 98.4% | **31.1 s** | 37.4 s |
| The same, order 2, members 2 and 5 | 700 | 1,008 | 3.5 | 99.8% | 24.8 s | 27.6 s |
| Release 0.4, likewise | 700 | 1,008 | 3.5 | 100% | 25.4 s | 29.4 s |
| With the pacer; 32 idle cores without IFMA | 1,000 | 1,945 | 5 | 99.98% | 24.9 s | 31.0 s |
| The same, members 5 and 6 | 1,000 | 1,945 | 5 | 99.97% | 22.7 s | 27.3 s |
| The same, members 2 and 3 from second 14 | 1,000 | 1,945 | 5 | 100% | 23.7 s | 29.0 s |
| The same, members 1 and 2 | 700 | 1,215 | 3.5 | 99.97% | 24.8 s | 30.1 s |
| The same, while the host took a part of the cores | 200 | 161 | 1 | 99.3% | 28.9 s | 34.7 s |
| The same, 81% busy including the drain | 1,000 | 1,945 | 1 | 48% | **44.5 s** | 51.2 s |
| The shared machine with IFMA; all groups stall, and only the middle one floods | 1,000 | 1,950 | 1 | 100% | 24.9 s | 26.6 s |

**On one machine, no unscaled run with all three groups flooded has passed.** [Between machines](one-cascade-between-machines.md#at-the-new-default-rate) one did, with an MTU of 9,000.
The failed run's batches waited 4.9 s for a core, against 0.3 s when scaled, but a limit of fixed size in the transport would
have looked similar. The last row separates the two: with processor time to spare, the flooded group took a median of 4.7 s for its layers, and the scaled runs 4.3 to 4.7 s.

The one pass at 2,500 is not robust. Scaled runs at a load average of 100 took 34 s or more.

## Choice

**2,006 tips/s from 1,000 Mbit/s up, and no change up to 400 Mbit/s.** Between them the rate is linear.

My first draft raised the utilization of every link from 39 to 52%, which gave 220 and 668 tips/s on 200 and 400 Mbit/s. The simulator passed it, and real relays did not. At
the same utilization a slow link's batch has two or three slices and a fast one's eleven, and I take that as the reason why only the fast one hides its transfers.

Groups of four and the earlier orders keep their rates, since nothing was measured for higher ones.

## What stands in the way

- **Timers.** An epoch's last batch waits 5.75 s, and is therefore the largest. With two stalling leaders in each group it takes over 25 s before any byte is sent. In the sweeps, the
  slowest tip was saved just as that batch began to collect. Each further 1,000 tips/s cost 3 to 5 s.
- **Short queues under a flood.** They cost 5.5 s on 200 Mbit/s. The flooded paths saw congestion in 8 to 14% of their rounds, and within 40 s a fifth of the rounds of many ran
  below 60% of their first rate. Forbidding that decrease made it worse.
- **One rate for all delays.** Between machines, with delays of 50 to 300 ms and no loss, 3,000 tips/s under both faults took 27.2 s from the receipt. The default cannot use
  that while it must also hold with 300 ms on every link. A rate that follows measured delays is not built.
- **Faster links.** With paths of 170 Mbit/s the simulator gains only 1.5 s from 2,400 Mbit/s, so it supports no higher rate there. A real path carries a third of the link, which
  no run between machines has confirmed.
- **From the submission**, 30 s is missed at every rate with 300 ms on every link. A tip that a cheating gateway discards near an epoch's end waits for that epoch to close.
