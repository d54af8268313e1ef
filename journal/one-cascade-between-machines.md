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
