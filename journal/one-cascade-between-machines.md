# One cascade between machines

## Question

One machine cannot carry 21 relays and real clients at 3,500 tips/s, and its emulated links delay only the relays'
traffic. So, with a machine for each relay and delays at packet level:

- Which rate does the faster cascade carry within 30 s, with silent members and with `flood` and `stall`?
- Where does a batch's time go at that rate, and how does 0.4 do on the same machines?

The smallest cluster that answers this has 21 machines for relays and 14 for clients.

## Method

- 21 virtual machines of eight cores with AVX-512 IFMA ran one relay each, capped at 1 Gbit/s. Ten of four cores ran the
  sources, and four the 4,000 newsrooms. Clients open the real ones' connections: 3.8 per tip, with the hedges.
- Seven relay sites and one client site had round trips of 100 to 600 ms at packet level. The MTU was 60,000, and no loss
  was added. Each machine's traffic passes a tunnel on its own cores, and processors differ between machines.
- The load rose 50-fold in 15 s and lasted until 80 s. Members 2 and 3 of every group were faulty from 20 s on. Epochs
  lasted 60 s, and `admission_rate` was set 10% above the load.
- Each row is one run. "0.4" is 4e40054 with only the lab's changes.

## After the first changes to the path (737ad440)

That build has the new layer order and send order, 16 slices, the encrypted handoff and the exit's publication. These
runs followed each other on the same machines. Each saved every tip, and lost and repeated none.

| Build | Fault | Tips/s | Submission to inbox: half / 99% / last | Last from the receipt | Over 30 s | Most that a relay's host took |
|---|---|---|---|---|---|---|
| 737ad440 | `silent` | 3,500 | 17.8 / 22.9 / 25.3 s | 21.6 s | 0 | 18% |
| 737ad440 | `flood` and `stall` | 3,000 | 22.5 / 27.9 / **31.3 s** | 27.2 s | 30 | 31% |
| 0.4 | `silent` | 3,500 | 22.3 / 28.0 / **31.0 s** | 26.4 s | 6 | 24% |

In the second run one client machine, and in the third two, lost over half of their processor time to their hosts, so
those tips' times may be too high. A batch's critical path does not include the clients:

| Mean seconds | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers |
|---|---|---|---|---|---|---|---|
| 0.4, `silent` | 16.32 | 6.92 | 7.41 | 0.53 | 1.15 | 0.09 | 0.21 |
| 737ad440, `silent` | 12.61 | 6.24 | 4.87 | 0.40 | 0.78 | 0.09 | 0.23 |

So the path became 3.7 s shorter, mostly by less waiting for links. That wait is still the largest part that a design can
remove, although the busiest relay sent only 52% of its bandwidth on average: a batch's transfers come in bursts. Computing is
3% of the path. The flood's run has no row: that build's trace followed the flooders' junk, and so overstated the wait.

The relays' CPU time per tip did not fall at this MTU: 7.9 ms against 7.8 ms, in one run each.

The whole table of the first run:

| Seconds of a tip | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| from submission to receipt | 2.6 | 3.2 | 6.0 | 7.0 | 1.7 |
| from receipt to inbox | 15.1 | 17.2 | 19.0 | 21.6 | 8.4 |
| in all | 17.8 | 20.3 | 22.9 | 25.3 | 10.1 |

| Seconds from a batch's first report until an honest member had | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| entry decision | 1.1 | 1.4 | 2.5 | 2.5 | 1.0 |
| entry layers | 3.9 | 4.8 | 6.0 | 6.0 | 2.4 |
| entry certificate | 4.7 | 5.1 | 6.2 | 6.3 | 2.8 |
| middle decision | 6.6 | 7.3 | 9.6 | 9.7 | 4.0 |
| middle layers | 8.1 | 9.1 | 10.3 | 10.3 | 4.3 |
| middle certificate | 9.0 | 9.6 | 10.6 | 10.7 | 4.7 |
| exit decision | 11.0 | 11.5 | 12.5 | 12.5 | 6.0 |
| exit layers | 12.3 | 13.5 | 14.4 | 14.6 | 5.7 |
| exit certificate | 13.5 | 14.5 | 15.4 | 15.4 | 6.3 |

The limits are for the median, with instant machines and unlimited bandwidth. That of a batch is the link delay on its measured critical path. A receipt takes 4 delays, whose mean is 173 ms, and a tip waits for half of the batch interval of 3.5 s. A source adds 6 such delays, and a newsroom 2.

| Share of a relay machine (21 in all) | Mean | 90th percentile | Highest |
|---|---|---|---|
| Relays computing | 13% | 19% | 20% |
| Other work | 8% | 13% | 14% |
| Taken by the host | 7% | 12% | 18% |
| Waiting for the disk | 0% | 1% | 1% |
| Idle | 72% | 84% | 86% |
| Sending, of its relays' bandwidth | 30% | 49% | 52% |

| Critical path of 24 of 24 batches, mean s | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| entry | 4.13 | 2.34 | 1.27 | 0.12 | 0.24 | 0.01 | 0.15 | 0.00 |
| middle | 3.88 | 1.79 | 1.74 | 0.12 | 0.20 | 0.00 | 0.02 | 0.00 |
| exit | 4.59 | 2.10 | 1.86 | 0.16 | 0.33 | 0.08 | 0.06 | 0.00 |
| all | 12.61 | 6.24 | 4.87 | 0.40 | 0.78 | 0.09 | 0.23 | 0.00 |
| all, in the slowest tenth of the batches | 14.85 | 6.54 | 6.34 | 0.50 | 0.98 | 0.17 | 0.32 | 0.00 |
| all, in the slowest: batch 11 of cascade 0 | 15.30 | 6.77 | 6.13 | 0.52 | 0.91 | 0.18 | 0.80 | 0.00 |

The slowest member was relay-0-2-5, on machine 2. It held each batch for 1.04 s, and the median member for 0.33 s: 0.66 s for its links, 0.06 s computing, 0.26 s for a core and 0.06 s for its disk. Its host took 12% of the machine's processor time.

No client machine was starved.

## At the new default rate

The default of 2,006 tips/s rests on the simulator and on scaled runs, because the unscaled worst case saturates one
machine. Does it hold with a machine for each relay, on the worst working links and on ordinary ones? And how far above it
do `flood` with `stall`, and `silent`, now pass?

The method is the same, on other machines. All four runs had `flood` with `stall`; `silent` was not repeated. c48ca3cb adds
the shorter last batch of an epoch to ddf990cd. "Worst links" are emulated between the relays only: 300 ms, 2% loss and
queues of 25 ms, with members 1 and 2 faulty. Their MTU was 9,000, because by arithmetic the tunnels cannot carry this
load at 1,500. No run lost or repeated a tip.

| Build | Links | Tips/s | Saved | Submission to inbox: half / 99% / last | Last from the receipt | Most that a relay's host took |
|---|---|---|---|---|---|---|
| ddf990cd | Worst | 1,980, default rate | 100% | 24.3 / 29.8 / 33.9 s | 28.3 s | 23% |
| ddf990cd | Ordinary | 1,980, default rate | 99.995% | 18.0 / 23.4 / 28.2 s | 21.8 s | 45% |
| c48ca3cb | Ordinary | 3,000 | 100% | 21.9 / 26.8 / **30.8 s** (36 tips over 30 s) | 24.3 s | 17% |
| c48ca3cb | Ordinary | 3,500 | **68%** | **30.3 / 40.2 / 50.6 s** | **39.1 s** | 28% |

| Critical path, mean seconds | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| Worst links, 1,980 | 18.46 | 10.44 | 4.96 | 0.42 | 0.88 | 0.09 | 0.47 | 1.20 |
| 1,980 | 11.67 | 6.07 | 3.11 | 0.38 | 1.04 | 0.10 | 0.27 | 0.69 |
| 3,000 | 13.64 | 6.31 | 5.24 | 0.45 | 0.87 | 0.07 | 0.26 | 0.43 |
| 3,500 | 16.66 | 5.84 | 7.22 | 0.46 | 1.85 | 0.10 | 0.25 | 0.92 |
| 3,500, slowest batch | 30.63 | 6.93 | 17.64 | 0.74 | 4.67 | 0.38 | 0.27 | 0.00 |

**What stands in the way.**

- The worst links bind the default: 1.7 s are left at 2,006 tips/s, while ordinary links leave 5.7 s at 3,000. A higher
  default needs a rate that follows the measured delays.
- Under a flood, the cascade breaks down between 3,000 and 3,500 tips/s. With `admission_rate` 3,850 and two full lanes it
  must carry about 5,300 packets/s, cover included, and a link of 1 Gbit/s carries 5,840 before parity and junk. Waiting
  for links grows to 17.6 s, admission reacts only to the late batch, and a third of the tips are refused. So the next
  gain must come from fewer bytes: direct joins, and smaller shares for flooders' junk.
- At 3,000 tips/s, every tip was in its inbox 24.3 s after its receipt, but a receipt took up to 7.6 s, against a median of
  2.7 s. The late tips are thus those with a slow receipt. Backup gateways aim at them.

The whole table at the default rate, on ordinary links:

| Seconds of a tip | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| from submission to receipt | 2.7 | 3.2 | 5.8 | 6.7 | 1.7 |
| from receipt to inbox | 15.3 | 18.0 | 20.5 | 21.8 | 8.7 |
| in all | 18.0 | 20.9 | 23.4 | 28.2 | 10.5 |

| Seconds from a batch's first report until an honest member had | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| entry decision | 1.0 | 1.1 | 2.6 | 2.7 | 0.9 |
| entry layers | 3.2 | 4.3 | 5.6 | 5.7 | 2.3 |
| entry certificate | 3.9 | 4.6 | 5.9 | 5.9 | 2.6 |
| middle decision | 5.8 | 6.8 | 8.1 | 8.1 | 3.9 |
| middle layers | 6.7 | 8.5 | 9.7 | 9.7 | 4.5 |
| middle certificate | 7.8 | 9.0 | 9.9 | 10.0 | 4.9 |
| exit decision | 9.7 | 12.6 | 14.9 | 15.0 | 5.9 |
| exit layers | 11.0 | 13.6 | 14.6 | 14.8 | 6.2 |
| exit certificate | 12.4 | 15.3 | 15.6 | 15.7 | 6.7 |

The limits are for the median, with instant machines and unlimited bandwidth. That of a batch is the link delay on its measured critical path. A receipt takes 4 delays, whose mean is 173 ms, and a tip waits for half of the batch interval of 3.5 s. A source adds 6 such delays, and a newsroom 2.

| Share of a relay machine (21 in all) | Mean | 90th percentile | Highest |
|---|---|---|---|
| Relays computing | 12% | 17% | 21% |
| Other work | 9% | 13% | 14% |
| Taken by the host | 8% | 18% | 45% |
| Waiting for the disk | 0% | 1% | 1% |
| Idle | 71% | 85% | 86% |
| Sending, of its relays' bandwidth | 44% | 54% | 57% |

| Critical path of 33 of 33 batches, mean s | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| entry | 3.35 | 2.07 | 0.72 | 0.13 | 0.18 | 0.01 | 0.10 | 0.14 |
| middle | 3.33 | 1.94 | 0.93 | 0.12 | 0.17 | 0.00 | 0.06 | 0.11 |
| exit | 4.99 | 2.06 | 1.46 | 0.14 | 0.69 | 0.09 | 0.11 | 0.44 |
| all | 11.67 | 6.07 | 3.11 | 0.38 | 1.04 | 0.10 | 0.27 | 0.69 |
| all, in the slowest tenth of the batches | 15.46 | 4.65 | 5.00 | 0.35 | 1.37 | 0.16 | 0.28 | 3.65 |
| all, in the slowest: batch 7 of cascade 0 | 15.58 | 6.59 | 5.66 | 0.50 | 2.48 | 0.15 | 0.21 | 0.00 |

The slowest member was relay-0-2-5, on machine 2. It held each batch for 1.14 s, and the median member for 0.17 s: 0.41 s for its links, 0.04 s computing, 0.60 s for a core and 0.08 s for its disk. Its host took 45% of the machine's processor time.

**A client machine was starved, so the tips' times may not be the network's** (1 findings): machine 26: steal_percent reached 51, from 30 s on.

## With direct joins, the signed status and coded downloads

The simulator now carries 3,500 tips/s under `flood` with `stall`. Do real relays, and do they carry 2,500 on the worst
links? The constants of the default rate depend on that. And what does a relay's processor do at that load, on a machine
of its own?

The method is the same, on other machines. All runs had `flood` with `stall`, and none lost or repeated a tip. In each, one
client machine lost over half of its processor time for a while. 904b131f has ten direct joins, and the old admission rules with
the rate set 2% above the load.

| Build | Links | Tips/s | Saved | Submission to inbox: half / 99% / last | Last from the receipt | Connections per tip | Most that a relay's host took |
|---|---|---|---|---|---|---|---|
| 904b131f | Ordinary | 3,500 | **99.83%** | 24.5 / 29.6 / **34.7 s** | 27.2 s | 1.45 | 18% |
| 904b131f | Worst | 2,500 | **77%** | 25.4 / 34.5 / 41.4 s | **31.7 s** | 2.26 | 32% |

| Critical path, mean seconds | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| 904b131f, ordinary | 15.97 | 5.98 | 6.27 | 0.70 | 1.52 | 0.10 | 0.28 | 1.11 |
| 904b131f, worst | 18.49 | 9.72 | 5.16 | 0.70 | 2.18 | 0.13 | 0.32 | 0.29 |

So 3,500 no longer breaks the cascade down, but real relays took 5 s longer than the simulator. The ordinary links had no
configured loss and still sent 7.9% parity, so the flood caused loss.

`perf record -e cpu-clock` ran on every machine for 20 s of the first run. These are µs per tip of the five honest members, for the 700
busiest functions of each machine. Two full lanes and the cover make a tip about 1.5 packets.

| Threads | Entry | Middle | Exit |
|---|---|---|---|
| Mixing and signatures | 291 | 331 | 256 |
| Of that, the X25519 kernel | 153 | 170 | 131 |
| Links | 98 | 108 | 81 |
| TLS, HTTP and the clients' requests | 180 | 22 | 106 |
| The member's state machine | 27 | 26 | 23 |
| In all | 601 | 489 | 468 |

## With the controller and measured delays

5edaffcb has nine direct joins, the flooders' request budgets and the controller, and a first rate table of 3,600 and 2,600.
a13a483e has the final table and an earlier first cut. All runs had `flood` with `stall`, and none lost or repeated a tip. Rows with one
letter ran on the same machines. Some machines of B had no AVX-512.

| Machines | Build | Links | Tips/s | Saved | Submission to inbox: half / last | Last from the receipt | Slowest member's group; what its host took | Most that any relay's host took |
|---|---|---|---|---|---|---|---|---|
| A | 5edaffcb | Ordinary | 3,000 | **99.4%** | 21.0 / 28.5 s | 23.1 s | Middle; 17% | 62% |
| A | 5edaffcb | Ordinary | 3,500 | **77%** | 26.3 / **42.0 s** | **37.9 s** | Middle; 42% | 63% |
| A | 5edaffcb | Worst | 2,500 | **66%** | 26.6 / 38.3 s | **34.3 s** | Middle; 39% | 39% |
| B | 5edaffcb | Worst | 1,967 | **54%** | 39.1 / 54.2 s | **45.3 s** | Exit; 25% | 25% |
| C | a13a483e | Worst | 1,967 | **61%** | 26.2 / 36.8 s | **31.8 s** | Entry; 53% | 53% |
| C | The same, without coded downloads and without shares that follow the load | Worst | 1,967 | **50%** | 32.1 / 43.9 s | **39.1 s** | Exit; 56% | 56% |

| Critical path, mean seconds, in the same order | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| Ordinary, 3,000 | 13.72 | 6.15 | 4.33 | 0.77 | 2.09 | 0.08 | 0.29 | 0.00 |
| Ordinary, 3,500 | 17.09 | 5.70 | 6.74 | 0.84 | 3.52 | 0.10 | 0.17 | 0.00 |
| Worst, 2,500 | 19.94 | 12.39 | 4.10 | 0.69 | 2.06 | 0.13 | 0.55 | 0.02 |
| Worst, B | 25.25 | 14.24 | 5.21 | 0.61 | 1.97 | 0.16 | 0.57 | 2.50 |
| Worst, C | 18.59 | 11.10 | 3.69 | 0.67 | 1.94 | 0.08 | 0.31 | 0.79 |
| Worst, C, without the two | 21.14 | 9.32 | 5.06 | 0.52 | 2.77 | 0.06 | 0.85 | 2.55 |

**Choice.** The default is 3,060 on ordinary links. The simulator supports 3,500, and real relays do not.

**No run of these builds has passed on the worst links.** ddf990cd passed there at 1,980, with hosts that took at most 23%. Each failed run had
an honest member that waited 0.7 to 2 s per batch for a core, in the group that fell behind. So a starved machine may explain all four, but
**a regression is not ruled out**: ddf990cd did not run on the same machines. That comparison comes next, with a fixed `slow_processor` instead of the hosts' chance.

I suspected the coded downloads and the load's shares. The last row does not confirm that, and cannot refute it, because another
machine was starved than in the row before it.

The controller does not keep the deadline at such an onset. In those runs, it first cut the rate 10 to 25 s after the first late tips had been saved, and then
cut it to about half of the load or less.

## Is the miss on the worst links a regression?

The build before direct joins and the controller (3ade19e5) alternates with the one after them (85f0080b) on the same machines.
One machine cannot answer this, since it saturates at that load. The same machines then run `reserve/surge.toml`, which
failed twice on one busy machine.

All four runs offered 1,967 tips/s under `flood` with `stall`, on the worst links.

| In order | Saved | Batch's path: mean / slowest | Last from the receipt | Not arrived 35 s after the load | Most that a relay's host took |
|---|---|---|---|---|---|
| 3ade19e5 | 100% | 18.0 / 24.2 s | 27.2 s | 0 | 43% |
| 85f0080b | **72%** | 17.2 / 25.2 s | 29.2 s | 0 | 56% |
| 3ade19e5 | 100% | 17.7 / 23.0 s | **38.2 s** | **3,157** | 37% |
| 85f0080b | 100% | 16.9 / 22.8 s | **64.0 s** | **680** | 28% |

The batches are no slower than before, but **the controller is a regression.** In the second run it refused nearly everything
from 48 to 56 s, and over half afterwards, although no tip was late.

**The deliveries of the last two runs are invalid.** I first took them for stuck downloads. But 11,313 and 4,380 of their tips were in an
inbox before their submission. I had started each run while some relays of the previous one still listened, and equal seeds give equal keys, so
newsrooms accepted that run's batches. Consecutive runs need different seeds.

`reserve/surge.toml` passed on 85f0080b with four relays on each machine: all 29,710 tips were saved, and the slowest took 18.9 s. The two reserves
opened at 30 and 33 s, and closed at about 255 and 270 s. So its failures on one machine came from that machine. A false alarm, "the cascade refuses all tips", appeared 14 times.

## With feeds, the second controller and a shorter burst

Can the default rise to 3,500, or to 5,000 on 2,400 Mbit/s? All runs used the same machines, which had AVX-512 IFMA, in this order. None lost or repeated a tip.

| Build | Links | Tips/s | Faults | Saved | Submission to inbox: half / last | Last from the receipt | Relays' hosts took: mean / most |
|---|---|---|---|---|---|---|---|
| 11ade620, before these changes | Ordinary | 3,500 | `flood`, `stall` | **67%** | 24.1 / **38.2 s** | **32.8 s** | 11 / 55% |
| 67b02fb0 | Ordinary | 3,500 | The same | **89%** | 25.8 / **35.2 s** | 29.1 s | 13 / 30% |
| 67b02fb0 | Ordinary | 3,000, at the default rate | The same | **80%** | 25.8 / **38.9 s** | **31.5 s** | 19 / 41% |
| 67b02fb0 | 2,400 Mbit/s | 5,000 | The same | **53%** | 23.7 / **46.6 s** | **41.4 s** | 18 / 51% |
| 67b02fb0 | Ordinary | 1,800 | `links/slow-members.toml` | 100% | 17.7 / **31.2 s** | 23.4 s | 13 / 36% |
| c4debc32 | Ordinary | 1,500 | `scale/replies.toml` | 100% | 16.3 / 22.3 s | 19.9 s | 12 / 29% |
| c4debc32 | Worst | 1,967, at the default rate | `flood`, `stall` | **70%** | 24.9 / 33.1 s | 29.5 s | 18 / 40% |

| Critical path at 3,500 on 67b02fb0, mean seconds | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers |
|---|---|---|---|---|---|---|---|
| entry | 4.81 | 2.29 | 1.51 | 0.20 | 0.62 | 0.02 | 0.17 |
| middle | 4.39 | 1.80 | 1.73 | 0.20 | 0.57 | 0.01 | 0.07 |
| exit | 7.98 | 2.06 | 3.66 | 0.28 | 1.83 | 0.10 | 0.06 |
| all, in the slowest tenth of the batches | 24.46 | 6.56 | 11.53 | 0.95 | 5.02 | 0.22 | 0.19 |

**The rate stays. What stands in the way:**

- **The exit group.** Its members each send the newsrooms two copies of every packet, flooders' junk included, where a handoff costs a last holder about half a copy.
  Under the flood it mixed about 4,700 packets/s, while the entry took up to 5,500. Fewer mailboxes per bucket would cost privacy, and 5-of-7 shards wait for the slowest honest member.
- **The hosts.** 3,000 tips/s did worse than 3,500 five minutes earlier, because the hosts took half as much again. So the default
  is a limit for machines that keep their processors, and a loss of 40% beside two flooders made saved tips late before the controller had cut.
- **The controller** closed the cascade for 4 to 8 s in every flooded run, about 25 s after the onset. [Its entry](admission-controller.md) has the cause.
- On 2,400 Mbit/s, the busiest relay averaged only 1,000. Each machine's traffic passes a single-threaded tunnel, so this run does not show what the product could do there.

The replies' run had a million replies and 200 new ones a second. Its 19,658 checks, at 110 a second, took 1.4 s at the median and 2.5 s at most, with up to 618 KB. None failed.
The exits had GFNI, and the largest relay took 2.7 GiB.

## Release 0.5

Does one cascade carry its default rate under a flood now that each layer is its own job, and does it carry 3,500 tips/s? The figures in the manual predate that change.

The build was 9474b1a3. The three runs shared 21 machines of eight cores with IFMA, in this order. Members 2 and 3 of every group flood and stall from 20 s on. None lost, repeated or altered a tip.

| Tips/s | `admission_rate` | Saved | Over 30 s | Slowest, from submission / receipt | Hosts took, mean / most |
|---|---|---|---|---|---|
| 3,000 | 3,060, the default | **99.875%** | 0 | 23.7 / 18.9 s | 4 / 17% |
| 3,500 | 3,570 | 99.916% | 0 | 25.2 / 20.2 s | 5 / 27% |
| 5,000, on 2,400 Mbit/s | 5,100 | **90.2%** | **704** | **33.8** / 27.9 s | 6 / 30% |

**3,500 tips/s passed for the first time, but the default stays.** It is one run with one faulty pair, whose saved share has no margin. The default rate's own run refused 272 tips, and I did not find out why.
The attack search has not run at 3,570, and the peak had late tips at 2,857 a cascade. The hosts took less than in the runs above, so the gain is not separated from them.

The table of the run at 3,500:

| Seconds of a tip | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| from submission to receipt | 2.6 | 3.4 | 4.1 | 6.3 | 1.7 |
| from receipt to inbox | 16.3 | 18.1 | 19.3 | 20.2 | 8.1 |
| in all | 19.0 | 20.9 | 22.3 | 25.2 | 9.9 |
| from publication to inbox | 1.2 | 1.7 | 2.1 | 2.8 | 0.2 |

| Seconds from a batch's first report until an honest member had | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| entry decision | 1.1 | 1.2 | 2.7 | 2.8 | 0.9 |
| entry layers | 3.9 | 5.1 | 5.9 | 6.0 | 2.1 |
| entry certificate | 4.3 | 5.5 | 6.2 | 6.2 | 2.4 |
| middle decision | 6.3 | 7.7 | 10.0 | 10.1 | 3.6 |
| middle layers | 8.1 | 9.5 | 10.2 | 10.3 | 3.9 |
| middle certificate | 8.6 | 10.1 | 10.6 | 10.6 | 4.4 |
| exit decision | 10.8 | 12.4 | 13.0 | 13.0 | 5.6 |
| exit layers | 13.0 | 14.4 | 15.3 | 15.3 | 5.6 |
| exit certificate | 14.2 | 15.8 | 16.3 | 16.4 | 6.2 |

The limits are for the median, with instant machines and unlimited bandwidth. That of a batch is the link delay on its measured critical path. A receipt takes 4 delays, whose mean is 173 ms, and a tip waits for half of the batch interval of 3.5 s. A source adds 6 such delays, and a newsroom 1.

| Share of a relay machine (21 in all) | Mean | 90th percentile | Highest |
|---|---|---|---|
| Relays computing | 16% | 20% | 22% |
| Other work | 8% | 11% | 12% |
| Taken by the host | 5% | 14% | 27% |
| Waiting for the disk | 0% | 1% | 1% |
| Idle | 71% | 82% | 83% |
| Sending, of its relays' bandwidth | 47% | 63% | 64% |

| Critical path of 31 of 31 batches, mean s | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| entry | 3.74 | 2.19 | 1.06 | 0.14 | 0.12 | 0.01 | 0.21 | 0.00 |
| middle | 3.62 | 1.75 | 1.52 | 0.17 | 0.16 | 0.00 | 0.03 | 0.00 |
| exit | 5.13 | 2.13 | 2.19 | 0.24 | 0.23 | 0.08 | 0.08 | 0.19 |
| all | 12.49 | 6.07 | 4.77 | 0.54 | 0.52 | 0.09 | 0.31 | 0.19 |
| all, in the slowest tenth of the batches | 16.04 | 6.59 | 6.97 | 0.72 | 0.83 | 0.15 | 0.78 | 0.00 |
| all, in the slowest: batch 11 of cascade 0 | 16.27 | 7.43 | 6.48 | 0.68 | 0.83 | 0.17 | 0.68 | 0.00 |

The slowest member was relay-0-2-0, on machine 7. It held each batch for 0.73 s, and the median member for 0.36 s: 0.64 s for its links, 0.05 s computing, 0.03 s for a core and 0.00 s for its disk. Its host took 1% of the machine's processor time.

No client machine was starved.
