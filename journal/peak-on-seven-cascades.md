# The peak on seven cascades

## Question

One cascade carries 3,000 tips/s between machines. Do seven carry 20,000 together, with real clients' connections, 4,000
newsrooms that each follow all seven, and every kind of fault? If not, what makes the last tips late: a fault, a slow
machine, or the load generator? One machine can run neither the 147 relays at that load nor their clients.

The smallest cluster that answers this has a machine for each relay, and twice the cores that the clients need. A first,
short run overrides the rate, so that its table can choose the work on the default rate.

## Method

`scenarios/scale/peak.toml` on 147 virtual machines of six cores, one relay each, capped at 1 Gbit/s. 40 machines of eight
cores ran the sources, and 16 the newsrooms. Round trips were 100 to 600 ms at packet level, and the MTU was 60,000. Each
machine's traffic passes a tunnel on its own cores. Each result is one run.

## Before direct joins and the controller (3ade19e5)

This run lasted 150 s, with `admission_rate` 3,150 and epochs of 90 s. It ended before the partition, the rollback and the full disk.

**It failed: 80.8% of 2,802,309 tips were saved, and 221,185 took over 30 s from their receipt.** None was lost, repeated or altered.

| Cascade | Faults from 30 s on | Tips/s saved, from 30 to 150 s, in steps of 10 s | Slowest from the receipt | Slowest stage |
|---|---|---|---|---|
| 0 | `flood`, `stall` | 0 to 1,520 | 45 s | Entry, 22 s |
| 1 | `stall` | 0 to 3,220 | 48 s | Exit, 23 s |
| 2 | `silent` | 0 to 2,210 | 46 s | Entry, 23 s |
| 3 | `tamper`, `withhold`, `corrupt_mailbox` | 1,970 to 3,360 | 32 s | Entry, 13 s |
| 4 | `equivocate`, `replay`, `false_timeout` | 2,070 to 3,290 | 21 s | Entry, 8 s |
| 5 | `slow_leader`, `censor` | 3,110 to 4,310 | 21 s | Entry, 6 s |
| 6 | `kill`, `pause`, `wipe` | 2,290 to 3,630 | 26 s | Entry, 13 s |

| Seconds of a tip | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| from submission to receipt | 3.2 | 5.3 | 9.7 | 30.2 | 1.7 |
| from receipt to inbox | 16.4 | 25.2 | 44.3 | 48.4 | 6.7 |
| in all | 19.9 | 29.7 | 48.0 | 60.5 | 8.4 |

| Seconds from a batch's first report until an honest member had | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| entry decision | 1.2 | 2.7 | 6.7 | 31.2 | 0.9 |
| entry layers | 5.1 | 9.6 | 19.7 | 36.3 | 2.2 |
| entry certificate | 5.8 | 13.2 | 106.9 | 139.2 | 2.4 |
| middle decision | 7.4 | 12.9 | 26.6 | 35.3 | 3.2 |
| middle layers | 9.0 | 14.9 | 28.3 | 33.2 | 3.5 |
| middle certificate | 9.5 | 17.5 | 35.6 | 51.3 | 3.7 |
| exit decision | 11.3 | 19.2 | 39.4 | 42.5 | 4.3 |
| exit layers | 12.8 | 21.7 | 37.1 | 42.7 | 4.4 |
| exit certificate | 13.9 | 24.4 | 43.2 | 51.1 | 4.6 |

The limits are for the median, with instant machines and unlimited bandwidth. That of a batch is the link delay on its measured critical path. A receipt takes 4 delays, whose mean is 173 ms, and a tip waits for half of the batch interval of 3.5 s. A source adds 6 such delays, and a newsroom 2.

| Share of a relay machine (147 in all) | Mean | 90th percentile | Highest |
|---|---|---|---|
| Relays computing | 18% | 31% | 36% |
| Other work | 12% | 21% | 25% |
| Taken by the host | 14% | 31% | 59% |
| Waiting for the disk | 0% | 1% | 1% |
| Idle | 55% | 81% | 91% |
| Sending, of its relays' bandwidth | 28% | 43% | 57% |

| Critical path of 159 of 323 batches, mean s | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| entry | 5.17 | 1.75 | 1.24 | 0.20 | 1.51 | 0.02 | 0.27 | 0.19 |
| middle | 3.72 | 1.25 | 1.14 | 0.18 | 0.63 | 0.00 | 0.03 | 0.49 |
| exit | 6.85 | 1.54 | 1.42 | 0.24 | 0.72 | 0.07 | 0.03 | 2.83 |
| all | 15.75 | 4.54 | 3.80 | 0.62 | 2.87 | 0.09 | 0.33 | 3.50 |
| all, in the slowest tenth of the batches | 33.45 | 3.86 | 6.03 | 0.53 | 5.29 | 0.08 | 0.66 | 17.01 |
| all, in the slowest: batch 10 of cascade 1 | 44.48 | 1.02 | 1.69 | 0.10 | 1.32 | 0.00 | 0.02 | 40.33 |

The slowest member was relay-3-0-3, on machine 129. It held each batch for 3.57 s, and the median member for 0.33 s: 1.08 s for its links, 0.11 s computing, 2.37 s for a core and 0.01 s for its disk. Its host took 36% of the machine's processor time.

**A client machine was starved, so the tips' times may not be the network's** (13 findings): machine 159: steal_percent reached 58, from 10 s on; machine 160: steal_percent reached 54, from 10 s on; machine 167: steal_percent reached 53, from 30 s on; machine 172: steal_percent reached 58, from 10 s on; machine 180: steal_percent reached 57, from 110 s on.

**What the table chose.**

- The fault's kind did not decide: `silent` alone passes at 3,500 tips/s on a cascade without a starved machine. Hosts took up
  to 59% of a relay machine's time, and once two members fail, every honest one is on the path. The slowest tenth of the batches
  waited 5.3 s for a core, and the entry was the slowest stage in six cascades. So relay CPU time, and above all the sources' 6.4
  connections per tip, matter more at this size than they did with one cascade.
- Admission was slow in both directions. Cascades 0 to 2 admitted tips for 15 to 25 s after a stage had slowed, then refused all for 20 to 30 s, and
  then stayed far below their capacity: cascade 0 saved 1,350 tips/s at a latency of 20 s.
- The trace recorded only every second batch. The 17 s without an explanation are probably waits behind the other batches.

## At the default rate (85f0080b)

The whole scenario, with direct joins, the signed status, coded downloads and the controller. The rate was the default of 3,060.

**It failed: 157,185 tips (2.5%) took over 30 s from their submission, and the slowest 61.9 s.** Of 6,200,804 tips, all but two were saved, and none was lost, repeated or altered.

| Seconds of a tip | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| from submission to receipt | 3.0 | 5.1 | 7.9 | 29.3 | 1.7 |
| from receipt to inbox | 16.6 | 22.2 | 29.0 | 52.2 | 8.0 |
| in all | 20.0 | 26.1 | 33.0 | 61.9 | 9.7 |

| Seconds from a batch's first report until an honest member had | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| entry decision | 1.1 | 1.8 | 4.0 | 29.3 | 0.9 |
| entry layers | 4.6 | 8.0 | 10.6 | 13.2 | 2.2 |
| entry certificate | 5.2 | 9.5 | 75.9 | 139.9 | 2.5 |
| middle decision | 7.0 | 10.8 | 14.0 | 16.9 | 3.4 |
| middle layers | 9.0 | 13.0 | 16.8 | 19.7 | 3.7 |
| middle certificate | 9.6 | 13.8 | 34.4 | 59.1 | 4.0 |
| exit decision | 11.4 | 15.5 | 19.4 | 23.6 | 5.1 |
| exit layers | 13.2 | 17.9 | 21.7 | 23.9 | 5.5 |
| exit certificate | 14.2 | 19.3 | 37.7 | 59.9 | 5.9 |

The limits are for the median, with instant machines and unlimited bandwidth. That of a batch is the link delay on its measured critical path. A receipt takes 4 delays, whose mean is 171 ms, and a tip waits for half of the batch interval of 3.5 s. A source adds 6 such delays, and a newsroom 2.

| Share of a relay machine (147 in all) | Mean | 90th percentile | Highest |
|---|---|---|---|
| Relays computing | 21% | 29% | 38% |
| Other work | 11% | 16% | 21% |
| Taken by the host | 12% | 27% | 60% |
| Waiting for the disk | 0% | 1% | 1% |
| Idle | 56% | 76% | 88% |
| Sending, of its relays' bandwidth | 32% | 47% | 58% |

| Critical path of 686 of 687 batches, mean s | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| entry | 5.40 | 2.18 | 1.37 | 0.27 | 1.32 | 0.02 | 0.22 | 0.01 |
| middle | 4.10 | 1.62 | 1.48 | 0.24 | 0.66 | 0.00 | 0.04 | 0.05 |
| exit | 4.74 | 1.98 | 1.46 | 0.32 | 0.80 | 0.08 | 0.04 | 0.06 |
| all | 14.23 | 5.78 | 4.31 | 0.83 | 2.78 | 0.10 | 0.30 | 0.13 |
| all, in the slowest tenth of the batches | 20.62 | 6.89 | 6.48 | 1.19 | 5.30 | 0.18 | 0.32 | 0.27 |
| all, in the slowest: batch 10 of cascade 6 | 24.54 | 7.87 | 6.13 | 1.09 | 8.70 | 0.21 | 0.54 | 0.00 |

| Critical path of cascade | Half | Last | Slowest member | Its seconds per batch | Of those, for a core | Taken by its host |
|---|---|---|---|---|---|---|
| 0 | 18.1 | 24.3 | relay-0-2-3 | 1.32 | 0.72 | 27% |
| 1 | 15.4 | 20.9 | relay-1-0-5 | 1.10 | 0.64 | 38% |
| 2 | 16.6 | 22.7 | relay-2-0-5 | 2.56 | 1.79 | 60% |
| 3 | 13.8 | 18.8 | relay-3-0-0 | 1.06 | 0.44 | 27% |
| 4 | 12.3 | 20.4 | relay-4-2-6 | 0.56 | 0.17 | 24% |
| 5 | 10.7 | 14.5 | relay-5-2-0 | 0.61 | 0.27 | 29% |
| 6 | 14.8 | 24.5 | relay-6-0-5 | 1.64 | 0.94 | 39% |

The slowest member was relay-2-0-5, on machine 2. It held each batch for 2.56 s, and the median member for 0.39 s: 0.67 s for its links, 0.06 s computing, 1.79 s for a core and 0.03 s for its disk. Its host took 60% of the machine's processor time.

**A client machine was starved, so the tips' times may not be the network's** (22 findings): machine 147: steal_percent reached 61, from 10 s on; machine 147: lag_ms reached 1271, from 10 s on; machine 154: steal_percent reached 52, from 250 s on; machine 156: steal_percent reached 70, from 40 s on; machine 157: steal_percent reached 51, from 100 s on.

**What stands in the way.**

- The batches were on time: the slowest reached half of its honest exit members in 24.5 s, against 44.5 s before. The machines were others, with about the same loss to their hosts.
- **The download is now the longest tail.** A tip took up to 52 s from its receipt, so over 20 s passed outside its batch's path. The worst times were of tips submitted from 220 to 260 s, around the rollback.
  Of the 47,270 tips over 30 s from their receipt, 44,981 were for mailbox 0, which got 3,200 tips/s, and 28,189 came through cascade 3, whose faults were
  `tamper`, `withhold` and `corrupt_mailbox`. Most were submitted from 220 to 280 s. [Feeds](feeds.md) has the causes that were found.
- **Sources wait in refusals.** The slowest receipt took 29 s, and over 20 s in most periods of 4 s from 40 s on, which is the time for which a refused source tries other cascades. 1% took over 7.9 s.
  Seven cascades have only 7% of headroom at the default rate, before the controller limits any.
- In the slowest tenth of the batches, waiting for a core took 5.3 s, and for links 6.5 s.
- The lab still cannot separate the tips of starved client machines from the others.

The rows for certificates include members that caught up after a crash.

## With feeds, priorities and the new controller

Do the three changes that the last table chose remove its tails? Priorities and the balance among cascades have had no valid run on real
relays, and need several loaded cascades. The method is the same.

The build was a6dea7fe. No machine had AVX-512, and the hosts took far less than in the earlier runs: 3% of a relay machine on average, against 12%. So
this run does not separate the changes' gain from the machines'. As before, 736 of the newsrooms shared connections, because of the limit on open files.

**It failed by 22 tips.** All 6,200,804 were saved, and none was lost, repeated or altered. The slowest took 32.9 s from its submission, and 30.01 s from its receipt.

| Seconds of a tip | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| from submission to receipt | 2.5 | 3.4 | 4.3 | 8.5 | 1.7 |
| from receipt to inbox | 14.4 | 17.8 | 21.3 | 30.0 | 8.1 |
| in all | 17.0 | 20.7 | 24.2 | 32.9 | 9.8 |
| from publication to inbox | 0.7 | 1.2 | 2.3 | 10.6 | 0.2 |

| Seconds from a batch's first report until an honest member had | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| entry decision | 1.1 | 1.3 | 2.6 | 3.7 | 0.9 |
| entry layers | 4.0 | 5.7 | 7.1 | 10.7 | 2.4 |
| entry certificate | 4.5 | 6.1 | 7.6 | 10.8 | 2.7 |
| middle decision | 6.2 | 7.9 | 10.1 | 12.5 | 3.7 |
| middle layers | 7.7 | 10.3 | 12.4 | 15.9 | 4.2 |
| middle certificate | 8.1 | 10.8 | 13.1 | 16.2 | 4.5 |
| exit decision | 10.0 | 12.5 | 15.1 | 17.9 | 5.4 |
| exit layers | 11.7 | 15.1 | 18.3 | 20.3 | 5.9 |
| exit certificate | 12.6 | 15.9 | 19.6 | 21.7 | 6.2 |

The limits are for the median, with instant machines and unlimited bandwidth. That of a batch is the link delay on its measured critical path. A receipt takes 4 delays, whose mean is 173 ms, and a tip waits for half of the batch interval of 3.5 s. A source adds 6 such delays, and a newsroom 1.

| Share of a relay machine (147 in all) | Mean | 90th percentile | Highest |
|---|---|---|---|
| Relays computing | 24% | 30% | 35% |
| Other work | 11% | 16% | 20% |
| Taken by the host | 3% | 8% | 19% |
| Waiting for the disk | 0% | 1% | 1% |
| Idle | 62% | 74% | 86% |
| Sending, of its relays' bandwidth | 32% | 44% | 55% |

| Critical path of 686 of 686 batches, mean s | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| entry | 4.41 | 2.35 | 0.79 | 0.35 | 0.73 | 0.01 | 0.16 | 0.01 |
| middle | 3.67 | 1.66 | 1.10 | 0.34 | 0.53 | 0.00 | 0.03 | 0.00 |
| exit | 4.39 | 1.92 | 1.23 | 0.43 | 0.66 | 0.08 | 0.03 | 0.02 |
| all | 12.47 | 5.93 | 3.13 | 1.12 | 1.93 | 0.10 | 0.23 | 0.04 |
| all, in the slowest tenth of the batches | 17.08 | 7.17 | 4.65 | 1.46 | 3.30 | 0.16 | 0.29 | 0.05 |
| all, in the slowest: batch 12 of cascade 0 | 21.68 | 6.21 | 6.71 | 1.75 | 4.79 | 0.48 | 0.24 | 1.50 |

| Critical path of cascade | Half | Last | Slowest member | Its seconds per batch | Of those, for a core | Taken by its host |
|---|---|---|---|---|---|---|
| 0 | 15.7 | 21.7 | relay-0-2-6 | 0.89 | 0.17 | 6% |
| 1 | 13.6 | 21.5 | relay-1-1-4 | 0.88 | 0.39 | 19% |
| 2 | 14.7 | 17.9 | relay-2-1-4 | 0.79 | 0.19 | 9% |
| 3 | 13.4 | 17.2 | relay-3-2-3 | 1.02 | 0.63 | 19% |
| 4 | 10.7 | 13.2 | relay-4-2-2 | 0.49 | 0.17 | 0% |
| 5 | 9.2 | 11.7 | relay-5-2-0 | 0.63 | 0.24 | 8% |
| 6 | 12.7 | 16.2 | relay-6-2-1 | 0.69 | 0.17 | 1% |

| Slowest from publication to inbox | Half | 99% | Last | Published at | Machine | Taken by its host |
|---|---|---|---|---|---|---|
| mailbox 3205, cascade 3 | 0.9 | 10.6 | 10.6 | 240 s | 192 | up to 51% |
| mailbox 837, cascade 3 | 0.8 | 10.6 | 10.6 | 240 s | 192 | up to 51% |
| mailbox 62, cascade 3 | 1.2 | 10.6 | 10.6 | 240 s | 201 | up to 17% |
| mailbox 115, cascade 3 | 1.2 | 10.2 | 10.6 | 240 s | 190 | up to 59% |
| mailbox 728, cascade 3 | 0.9 | 10.2 | 10.6 | 221 s | 195 | up to 29% |

The slowest member was relay-3-2-3, on machine 136. It held each batch for 1.02 s, and the median member for 0.31 s: 0.30 s for its links, 0.07 s computing, 0.63 s for a core and 0.01 s for its disk. Its host took 19% of the machine's processor time.

**A client machine was starved, so the tips' times may not be the network's** (2 findings): machine 190: lag_ms reached 1111, from 30 s on; machine 199: steal_percent reached 50, from 290 s on.

**What stands in the way.**

- 21 of the late tips came through the cascade with `corrupt_mailbox`, where a few readers waited 10 s for a batch that was already published. [Feeds](feeds.md) has the rest.
- One took 30.2 s in the flooded cascade, just after the flood's onset. Tips of those seconds have no margin.
- The slowest receipt fell from 29 to 8.5 s, and no source was refused for good.
- The typical tip takes 1.7 times its limit. Of a batch's 12.5 s, 3.1 s wait for links and 1.9 s for a core.

## With the page request for a late part

Does the peak pass once a reader no longer waits 10 s for a fourth shard, and with the peers' burst back at 8 s? Only the whole run had enough readers and
batches to show that wait. The method is the same.

**It failed: 7,993 tips (0.13%) took over 30 s from their submission, and the slowest 33.9 s.** The build was 0216eee0, again on machines without AVX-512. All 6,200,804
tips were saved, none was lost, repeated or altered, and each arrived within 29.4 s of its receipt.

| Seconds of a tip | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| from submission to receipt | 2.6 | 3.6 | 4.9 | 8.9 | 1.7 |
| from receipt to inbox | 15.5 | 19.2 | 23.7 | 29.4 | 8.0 |
| in all | 18.2 | 22.3 | 26.8 | 33.9 | 9.7 |
| from publication to inbox | 0.8 | 1.3 | 2.3 | 4.6 | 0.2 |

| Seconds from a batch's first report until an honest member had | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| entry decision | 1.1 | 1.5 | 3.7 | 4.5 | 0.9 |
| entry layers | 4.6 | 6.7 | 12.8 | 17.6 | 2.4 |
| entry certificate | 5.3 | 7.5 | 13.3 | 17.2 | 2.7 |
| middle decision | 6.9 | 9.5 | 15.4 | 18.8 | 3.6 |
| middle layers | 8.8 | 11.7 | 17.2 | 21.5 | 4.1 |
| middle certificate | 9.4 | 12.3 | 17.4 | 21.6 | 4.4 |
| exit decision | 11.0 | 14.3 | 19.8 | 23.3 | 5.4 |
| exit layers | 13.0 | 16.5 | 20.9 | 24.8 | 5.7 |
| exit certificate | 13.8 | 17.3 | 22.2 | 26.0 | 6.1 |

The limits are for the median, with instant machines and unlimited bandwidth. That of a batch is the link delay on its measured critical path. A receipt takes 4 delays, whose mean is 172 ms, and a tip waits for half of the batch interval of 3.5 s. A source adds 6 such delays, and a newsroom 1.

| Share of a relay machine (147 in all) | Mean | 90th percentile | Highest |
|---|---|---|---|
| Relays computing | 24% | 31% | 41% |
| Other work | 11% | 17% | 20% |
| Taken by the host | 5% | 13% | 46% |
| Waiting for the disk | 0% | 1% | 1% |
| Idle | 59% | 72% | 86% |
| Sending, of its relays' bandwidth | 32% | 46% | 56% |

| Critical path of 685 of 686 batches, mean s | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| entry | 5.12 | 2.31 | 1.08 | 0.35 | 1.14 | 0.02 | 0.22 | 0.00 |
| middle | 3.90 | 1.66 | 1.14 | 0.35 | 0.69 | 0.00 | 0.03 | 0.02 |
| exit | 4.56 | 1.87 | 1.35 | 0.42 | 0.74 | 0.09 | 0.03 | 0.05 |
| all | 13.58 | 5.83 | 3.57 | 1.12 | 2.58 | 0.12 | 0.29 | 0.08 |
| all, in the slowest tenth of the batches | 19.34 | 6.24 | 5.87 | 1.23 | 4.88 | 0.16 | 0.69 | 0.26 |
| all, in the slowest: batch 32 of cascade 4 | 25.52 | 5.71 | 8.61 | 1.30 | 9.52 | 0.29 | 0.08 | 0.00 |

| Critical path of cascade | Half | Last | Slowest member | Its seconds per batch | Of those, for a core | Taken by its host |
|---|---|---|---|---|---|---|
| 0 | 16.7 | 22.6 | relay-0-0-3 | 1.06 | 0.59 | 4% |
| 1 | 13.8 | 19.0 | relay-1-2-0 | 0.71 | 0.24 | 5% |
| 2 | 15.5 | 17.9 | relay-2-0-0 | 0.80 | 0.27 | 11% |
| 3 | 13.1 | 19.0 | relay-3-1-2 | 1.07 | 0.37 | 1% |
| 4 | 12.1 | 25.5 | relay-4-0-4 | 2.64 | 1.58 | 46% |
| 5 | 9.9 | 14.4 | relay-5-2-0 | 0.55 | 0.15 | 3% |
| 6 | 14.1 | 20.7 | relay-6-0-2 | 0.90 | 0.59 | 22% |

| Slowest from publication to inbox | Half | 99% | Last | Published at | Machine | Taken by its host |
|---|---|---|---|---|---|---|
| mailbox 4, cascade 3 | 1.6 | 4.4 | 4.6 | 116 s | 191 | up to 56% |
| mailbox 0, cascade 3 | 1.6 | 4.1 | 4.3 | 136 s | 187 | up to 59% |
| mailbox 1, cascade 3 | 1.6 | 4.1 | 4.2 | 136 s | 188 | up to 36% |
| mailbox 34, cascade 3 | 1.3 | 3.8 | 4.1 | 136 s | 189 | up to 48% |
| mailbox 7, cascade 3 | 1.6 | 4.0 | 4.0 | 136 s | 194 | up to 49% |

The slowest member was relay-4-0-4, on machine 25. It held each batch for 2.64 s, and the median member for 0.38 s: 0.98 s for its links, 0.05 s computing, 1.58 s for a core and 0.02 s for its disk. Its host took 46% of the machine's processor time.

**A client machine was starved, so the tips' times may not be the network's** (1 findings): machine 173: steal_percent reached 55, from 260 s on.

**What stands in the way.**

- The readers' wait is gone: the last leg took at most 4.6 s.
- 7,836 of the late tips were in cascade 4, where the host of an honest entry member took 46%. The controller aims at the 30 s from the receipt, which held, and
  a slow receipt adds up to 9 s. With 7% of headroom, the other cascades can take little of its load.
- 157 were in the flooded cascade, against one with the shorter burst. The machines differed too.

## With a job for each layer

Batches waited 2.6 s for a core above. Does the peak pass now that each layer is sent before the next starts? The method is the same, but the newsrooms have 22 machines
of six cores, so that none shares connections.

**It failed: 2,902 tips (0.05%) took over 30 s, and the slowest 34.9 s, or 30.1 s from its receipt.** The build was 9474b1a3. All 6,200,804 tips were saved, and none was lost, repeated or altered.

| Seconds of a tip | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| from submission to receipt | 2.5 | 3.5 | 4.6 | 11.0 | 1.7 |
| from receipt to inbox | 13.1 | 16.6 | 19.5 | 30.1 | 8.0 |
| in all | 15.7 | 19.5 | 22.7 | 34.9 | 9.7 |
| from publication to inbox | 0.7 | 1.2 | 2.6 | 5.8 | 0.2 |

| Seconds from a batch's first report until an honest member had | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| entry decision | 1.1 | 1.3 | 2.7 | 3.6 | 0.9 |
| entry layers | 3.8 | 5.3 | 7.3 | 9.9 | 2.3 |
| entry certificate | 4.3 | 5.8 | 7.7 | 9.9 | 2.6 |
| middle decision | 5.9 | 7.6 | 9.9 | 11.6 | 3.6 |
| middle layers | 7.2 | 9.6 | 11.8 | 18.0 | 4.1 |
| middle certificate | 7.6 | 10.2 | 12.3 | 18.1 | 4.4 |
| exit decision | 9.3 | 11.8 | 14.0 | 19.4 | 5.4 |
| exit layers | 10.7 | 13.9 | 16.3 | 22.2 | 5.8 |
| exit certificate | 11.4 | 14.7 | 17.3 | 22.4 | 6.1 |

The limits are for the median, with instant machines and unlimited bandwidth. That of a batch is the link delay on its measured critical path. A receipt takes 4 delays, whose mean is 173 ms, and a tip waits for half of the batch interval of 3.5 s. A source adds 6 such delays, and a newsroom 1.

| Share of a relay machine (147 in all) | Mean | 90th percentile | Highest |
|---|---|---|---|
| Relays computing | 13% | 19% | 24% |
| Other work | 10% | 14% | 17% |
| Taken by the host | 10% | 20% | 47% |
| Waiting for the disk | 0% | 1% | 2% |
| Idle | 66% | 78% | 86% |
| Sending, of its relays' bandwidth | 33% | 46% | 58% |

| Critical path of 686 of 686 batches, mean s | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| entry | 4.04 | 2.33 | 1.04 | 0.10 | 0.39 | 0.02 | 0.15 | 0.01 |
| middle | 3.32 | 1.65 | 1.27 | 0.11 | 0.24 | 0.00 | 0.04 | 0.01 |
| exit | 3.92 | 1.90 | 1.46 | 0.14 | 0.24 | 0.07 | 0.04 | 0.07 |
| all | 11.28 | 5.89 | 3.77 | 0.35 | 0.87 | 0.08 | 0.23 | 0.09 |
| all, in the slowest tenth of the batches | 15.86 | 6.93 | 6.25 | 0.40 | 1.65 | 0.12 | 0.26 | 0.24 |
| all, in the slowest: batch 78 of cascade 3 | 22.30 | 7.04 | 7.84 | 0.41 | 6.56 | 0.13 | 0.31 | 0.00 |

The slowest member was relay-0-0-3, on machine 63. It held each batch for 0.93 s, and the median member for 0.24 s: 0.56 s for its links, 0.04 s computing, 0.32 s for a core and 0.01 s for its disk. Its host took 19% of the machine's processor time.

| Phase | Seconds | Packets/s offered / saved / refused / skipped by the generator | Entry groups accepted | Tips | Saved | Slowest receipt | To the inbox: half / 99% / last | Lost | Late | Cascades with most | Exempt | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| load | 0 to 320 | 19378 / 19378 / 0 / 0 | 20031 | 6200804 | 100.000% | 11.0 | 15.7 / 22.7 / 34.9 | 0 | 2902 | 2902 in 3 | 0 | FAILED |
| load, healthy client machines | | | | 5587151 | 100.000% | 11.0 | 15.8 / 22.6 / 34.9 | 0 | 2601 | 2601 in 3 | 0 | FAILED |

![The peak](images/peak-0.5.png)

- All late tips were in cascade 3. From 265 to 305 s, two of its honest entry members lost 41 and 44% of their processors, and up to 77% in single seconds. The slowdown began before its epoch changed.
  The slowest batch's 7.8 s of waiting for links were not traced to those members.
- The wait for a core fell from 2.6 to 0.9 s, and the median tip from 18.2 to 15.7 s. These machines have AVX-512 and the last ones did not, so that is not the change's own gain.
- The flooded cascade had no late tip, and no newsroom shared connections.
- Seven cascades at 93% of their rate have no room for a slow one's load. The largest wait after the delays is now for links, with 3.8 of 11.3 s.
