# Where the time goes

The main job is 20,000 tips/s of 2 KB through three groups of seven, with one-way delays of 50 to 300 ms and two faulty
members in every group. It passes if 99.9% are saved and the slowest is in its inbox 30 s after its submission. This file
gets a table before the speed work and after each big change.

## Full size, release 0.4 (4e40054)

One run of 130 s, with 110 s at the peak, through 21 cascades at their default rate of 1,010 tips/s.

- The 441 relays shared 147 virtual machines of six cores with AVX-512 IFMA. The clients had 64 of eight cores.
- Seven relay sites and one client site had round trips of 100 to 600 ms at packet level. The mean one-way delay between
  relays was 190 ms. The MTU was 60,000, because each machine's traffic passes one tunnel thread on its own cores.
- After 30 s, two members of each group turned faulty: `silent` in six cascades, `stall` in six, `kill` in three, and
  `tamper`, `withhold` and `flood` in two each.

**The run failed: 21,398 of 2,404,717 tips (0.9%) took over 30 s.** 22 were refused, and every other tip arrived once.

| Phase, in seconds | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| Tip: submission to receipt | 2.2 | 3.2 | 5.6 | 25.0 | 1.4 |
| Tip: receipt to inbox | 13.4 | 17.9 | 27.0 | 33.6 | 9.6 |
| Tip: submission to inbox | **15.7** | 20.6 | **29.9** | 43.5 | **11.0** |
| Batch: first report to decision | 1.1 | 1.5 | 3.5 | 5.0 | 0.7 |
| ... to the entry's last layer | 3.9 | 5.6 | 10.1 | 12.8 | |
| ... to the entry's certificate | 4.4 | 6.1 | 11.0 | 13.4 | 2.8 |
| ... to the middle's last layer | 7.6 | 10.6 | 18.3 | 21.3 | |
| ... to the middle's certificate | 8.1 | 11.2 | 19.3 | 21.5 | 5.1 |
| ... to the exit's last layer | 11.3 | 15.5 | 24.6 | 29.0 | |
| ... to the exit's certificate | 12.0 | 16.3 | 25.6 | 29.4 | 7.4 |

A batch's phase ends when the first honest member reaches it. The limit is a typical tip's time in this design with two
silent members and free computing and sending: the link delays of the floors in [peak.md](peak.md), half a batch interval,
and one round trip for the download. The typical tip took 1.4 times that. The long tail, from 90% to the last, is 23 s.

| Share of a relay machine's time | Mean | 90th percentile | Highest |
|---|---|---|---|
| Its three relays computing | 20% | 27% | 35% |
| The tunnel and other work | 13% | 15% | 27% |
| Taken by the host | 12% | 25% | 62% |
| Waiting for the disk | 1% | 1% | 2% |
| **Idle** | **54%** | 67% | 83% |
| Sending, as a share of its relays' 3,000 Mbit/s | 16% | 20% | 56% |

That run did not record what the idle time waited for; [Measured waits](#measured-waits) has that from one machine. In each
group a median batch took 3.3 to 3.9 s, of which computing explains under 0.2 s and sending 0.7 s.

**Why the last were last.** Two cascades had 98.5% of the late tips. In each, the host of one machine took 53 or 62% of
its processor time. Beside two faulty members a group needs every honest one, and admission control reacted only after
24 s. The remaining 313 late tips waited about 22 s for a receipt. Most of those were saved just as an epoch ended, so they
were probably posted to these two cascades as they began to refuse.

**The lab understated the load.** Its sources opened one TLS connection per tip where `source send` opens three, which costs a
gateway 24% more CPU time. It had no open pages, no replies, and none of the newsrooms' outage checks.

### Throughput against the limit

| One cascade on 1 Gbit/s | Copies that the busiest member sends | Packets/s | Tips/s while two lanes flood |
|---|---|---|---|
| Replication without mixing | 1 | 53,700 | |
| The best robust mix that we know, on paper | 6.5 | 8,300 | 5,700 |
| The design of 0.4 with full links | 9.2 | 5,840 | 3,970 |
| The default of 0.4 | | | **1,010** |

The default is 18% of the limit. With 300 ms on every link, 48 delays and up to 13.6 s of timers leave almost nothing of
the 30 s for sending.

### What follows

The machines mostly wait, so coordination has to change: fewer delays in sequence, and transfers that overlap. The tail is
a slow machine, so a relay must need less of its processor, and load must leave a slow cascade sooner.

## Measured waits

One cascade of 0.4's relays, with the lab's real clients and its [trace](critical-path.md), in a release build with IFMA.
It carried 950 tips/s of 2 KB for 60 s to 4,000 newsrooms, on emulated links of 1 Gbit/s and 50 to 300 ms. The clients'
links had no delay. Each fault had one run with this trace, and every tip was saved and arrived once.

| Seconds, with members 2 and 6 of every group silent | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| A tip, from submission to receipt | 1.4 | 1.6 | 5.1 | 5.3 | 0.7 |
| A tip, from receipt to inbox | 13.4 | 14.9 | 15.6 | 16.1 | 10.0 |
| A tip, in all | 14.9 | 16.5 | 19.2 | 20.7 | 10.7 |
| From a batch's first report until an honest member had: the entry's certificate | 4.8 | 5.0 | 6.1 | 6.1 | 3.7 |
| the middle's certificate | 8.5 | 8.8 | 9.5 | 9.5 | 6.0 |
| the exit's certificate | 12.0 | 12.5 | 12.9 | 12.9 | 8.3 |

A batch's limit is the link delay on its critical path. A tip adds four mean delays of 168 ms for its receipt, and half of the
batch interval.

| A batch's critical path, mean seconds | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| **Members 2 and 6 `silent`**, 18 batches | 11.98 | **8.32** | 1.01 | 0.77 | 1.53 | 0.07 | 0.28 | 0.01 |
| entry | 4.91 | 3.70 | 0.19 | 0.26 | 0.52 | 0.01 | 0.22 | 0.01 |
| middle | 3.60 | 2.39 | 0.44 | 0.24 | 0.50 | 0.01 | 0.02 | 0.00 |
| exit | 3.47 | 2.24 | 0.38 | 0.27 | 0.50 | 0.04 | 0.04 | 0.00 |
| **Members 1 and 4 `flood` and `stall`**, 20 batches | 13.02 | **6.60** | 1.96 | 0.92 | 2.94 | 0.11 | 0.34 | 0.14 |
| entry | 5.15 | 3.14 | 0.36 | 0.29 | 0.92 | 0.02 | 0.29 | 0.14 |
| middle | 3.77 | 1.79 | 0.67 | 0.30 | 0.97 | 0.01 | 0.03 | 0.00 |
| exit | 4.10 | 1.67 | 0.94 | 0.33 | 1.05 | 0.08 | 0.02 | 0.00 |

Under the flood a tip took 17.1 s at the median, and 23.4 s at most. An earlier run of that scenario refused 0.4% of the tips,
and its slowest took 25.5 s.

**Link delay is 69% of a batch's time beside silent members, and 51% under a flood.** Computing is 6 to 7%, and the disk
under 1%. The timers that fill the worst case hardly appear in the mean. No member stands out: the slowest held a batch for
0.4 to 0.5 s, and the median one for 0.2 to 0.4 s.

**The wait for a core is this machine's, and not the design's.** The run had priority on 24 of 32 cores, which it shared with its
own clients and with compilers, and the machine was 1 to 2% idle. The relays took 28% of it, and 47% under the flood.

## After the first changes to the path

[One cascade between machines](one-cascade-between-machines.md) has these tables, for one cascade with real clients'
connections. The full size has not been run again.
