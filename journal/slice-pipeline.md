# One job for each layer

## Problem

In the stand-in's second rehearsal (`stand-in.md`), a batch waited 6.1 s for cores and computed for 1.5 s, on machines that were half idle.

- **The idle time is not where the batch is.** At the peak, the machines with an entry and an exit relay were 57% busy, and the busiest 83%. But a batch's slices reach a member
  together, so its three cores are either idle or shared by about six threads of each relay, and the tunnel. A thread that woke was late for only 2 to 3% of the time.
- **A member sent no step until its whole run was done.** A run has up to 12 layers. With two faulty members, the next joiner often needs the first of them from exactly
  this member, about ten times in sequence in each group. With AVX2, a run's first layer takes about 39 µs per packet, and each later one 17.

`starved-processors.md` had estimated that sending each step at once saves a quarter of the computing on the path. It left out that a slice also waits for the runs of other slices.

## Options

A throwaway event model has one group with the real layer order, two silent members, links of 50 to 300 ms, and those costs. It gives the seconds for all layers of a batch, as the mean over the 21 pairs.
Without any computing they are 2.0. The rehearsal's medians were 3.4 to 3.8.

| Jobs | At once | 500 tips/s on 1.5 cores | 800 tips/s on 1.2 cores |
|---|---|---|---|
| One for each run | 3 | 4.1 | 6.1 |
| One for each run | 1 | 3.3 | 3.8 |
| One for the first layer, and one for the rest | 1 | 3.1 | 3.5 |
| **One for each layer** | **3** | 3.1 | 4.0 |
| One for each layer | 1 | 2.8 | 3.1 |
| The same, with all first layers before later ones | 1 | 2.8 | 3.1 |

A job now returns its continuation, which the driver queues like a new job: by batch, and then by layer plus slice. A run keeps its comb tables meanwhile, up to 6 KB per packet. It also stops at
the next layer once its batch is retired.

Rejected on paper: letting the member start each layer's job. Its round of 3 ms would then count as peeling time, which is as long as a layer takes on a fast machine, and lowers the admitted rate.

## Result

One cascade with real relays ran for 32 s on an idle machine of 32 AMD EPYC threads, with `QMIX_X25519=avx2`, links of 50 to 300 ms, and two silent members in every group. Each set of three cores had one
relay of each group, with three threads. "Contended" adds a spinning process to each set. Each figure is one run, in seconds.

| Tips/s | Build | Half / 99% of the tips | A batch's computing plus its wait for cores | The same in the slowest tenth | Relay ms per tip |
|---|---|---|---|---|---|
| 450 | Before | 14.6 / 17.3 | 3.1 | 2.7 | 22.7 |
| | Layers, 1 at once | 12.9 / 15.4 | 1.5 | 1.4 | 21.2 |
| 800 | Before | 16.0 / 18.6 | 4.1 | 4.8 | 14.3 |
| | Layers, 1 at once | 13.6 / 15.9; 13.5 / 15.9 | 2.0; 2.0 | 1.7; 1.5 | 15.8; 15.2 |
| | Layers, 2 at once | 13.8 / 16.0 | 2.2 | 1.7 | 16.3 |
| | **Layers, 3 at once** | 14.0 / 16.2 | 2.3 | 1.7 | 16.6 |
| | Runs, 1 at once | 16.7 / 19.3 | 5.3 | 5.6 | 17.1 |
| 900, contended | Before | 19.4 / 22.9 | 7.2 | 10.1 | 14.7 |
| | Layers, 1 at once | 15.3 / 17.7; 15.2 / 17.8 | 4.0; 3.8 | 4.8; 4.6 | 14.5; 14.2 |
| | Layers, 2 at once | 15.3 / 17.6 | 3.7 | 4.8 | 13.8 |
| | **Layers, 3 at once** | 15.3 / 17.8 | 3.7 | 4.5 | 14.1 |
| | Runs, 1 at once | 18.3 / 21.4 | 6.8 | 7.9 | 14.4 |

The host's other tenants varied during the first seven rows, so their processor times say little. The largest resident size did not grow. "Runs" are the new code, which held its results until the run's end.

**A wrong guess.** I took the number of slots for the main cause: slices that share the cores finish together, instead of forming a pipeline. The model agreed, and real relays did not.
Presumably one job cannot use three cores during its serial passes, and the pool already gives its threads to the earliest job. So there is still one slot for each thread.

The timed simulator runs the same jobs, and charges a run's first layer as three later ones. With 0.4 cores and two stalling members, its slowest tip took 34 s from the receipt, and now takes 25.4 to 27.7 s in six seeds.
That was a known issue, and is now an ordinary test.

## Cost

With 13 threads in each relay and 1,000 tips/s, [three alternating runs](relay-cpu-time.md#the-release) took 2, 3 and 10% more processor time, the last with a busy host. The median tip fell from 12.7 to 12.0 s.
Each layer now wakes the pool and reads the tables from memory again, but no profile separates those. The cost was not measured with IFMA, or above 1,000 tips/s.

## Between machines

In the next rehearsal, the batches up to the site's loss computed for 0.3 s and waited 1.0 s for cores, and the slowest tip took 22.8 s. That is not this change's own gain. The figures cover other phases, the reserves open sooner, and
the relays used a third less processor time, so those machines were faster.

## What stands in the way

At 800 tips/s without contention, a batch now takes 10.9 s: 6.7 s of link delay, 1.7 s waiting for links, 0.9 s computing and 1.4 s waiting for a core. The relays' 21 cores are half busy.

| Share of that busy time, in one profile | % |
|---|---|
| The vector kernel, which is [near its limit](relay-cpu-time.md#the-kernel) | At least 36 |
| Link threads | 20 |
| The member's thread | 5 |
| Layer cipher and BLAKE3 | At least 4 |
| Copies and zeroing outside the link threads | At least 3 |
| The rest, in which no function has over 1.2% | At most 32 |

| Not built | Reason |
|---|---|
| Leaving the second layer's shared secret out of the first layer's job | It would shorten that job by a seventh on paper, about 0.3 s of a contended batch, for one more inversion. |
| Pairing exit relays with each other, and entry relays with middle ones | At the peak the median entry, middle and exit relay used 0.55, 0.34 and 0.48 cores. The heaviest pair would lose 7%, and the others gain load. |
| A lower scheduling priority for a run's later layers | A thread cannot raise its priority again without a privilege, so it takes a second pool. |
