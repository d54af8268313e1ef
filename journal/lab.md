# Scenario runner and load generator

## Problem

One scenario has to run on one machine and on up to 1,000, with up to 12 million tips. Only 64 MiB
can be collected from all machines together, and the machines must not need a control channel.

## Histories

A JSON history takes about 400 bytes per tip. Instead, the schedule, source, mailbox and body of tip
`i` are functions of the seed and `i`, and the tip id carries `i`. A newsroom compares each body with
the expected one on arrival, so a machine records only indexes, latencies and receipt fields.

Rows are sorted by tip, tips and lane heights become differences, and each byte of each column is
compressed by itself. Receipts of 45 cascades take under 3 bytes each (`tests/planning.rs`).
A real run of 550,171 tips took 3.4 bytes per tip for receipt and delivery together.
Latencies are rounded up to 10 ms, which can hide a late inclusion of under 10 ms and never invents one.

Merging and checking a synthetic history of 12 million 2,048-byte tips took 34 s, 93 CPU seconds and
700 MiB on a busy machine. That includes regenerating and hashing every body twice.

`run` goes through the same files and the same merge, so every local run tests that path.

## Faults without coordination

"The leader" is a moving target. If each machine asked its own member, two could both believe that
they lead, and a third fault would silently exceed f. So between machines the seed picks the member,
and the fault waits until that member leads. One machine sees all members and picks the real leader.

## Load generator

| Design | Result with `scenarios/crash.toml`, on a machine shared with compilers |
|---|---|
| One process, one tokio runtime | 2.4% saved. Receipt checks queued behind 4,000 inbox jobs, and the process got under one core. |
| Separate runtimes for sources and newsrooms, 32 threads each | Held 2,000 tips/s for 55 s, then fell to 200. Stack samples showed most threads waiting for tokio's I/O, timer and blocking-pool locks. Tips in flight then reached the limit of 20,000 open files, and the supervisor in the same process could not restart a relay. |
| Several client processes with at most 6 threads per runtime (chosen) | Each has its own file limit, and the supervisor has none of their sockets. |

A wrong guess: raising the run's priority with `nice`. The kernel's autogroup scheduling divides the
CPU between sessions first, so it had no effect.

## Real clients

The lab's sources trusted one gateway's health answer, so a tip opened one TLS connection where `source send` opens three.
One limiter, shared by all tips of a process, also suppressed the search for a newer directory that each refused command
makes. At most 32 newsrooms of a process had connections of their own, and none polled the directory or the entry groups.
The reason for the last was that each set of connections verified every batch certificate. The sets now share one
`Committee`, whose cache does that once, so the relays see 4,000 newsrooms and the generator does not pay for 4,000.

The command and the lab now open their source with one function. `light_clients` keeps the old behaviour for client
machines that are too small. Figures from before this change are those of light clients.

## Overloaded generator or failing network

In two large runs the clients ran out of CPU time or files, and the report blamed the network. Each agent
now records its machine's load once a second, with the time that an empty task needs through the sources', the newsrooms' and the computation's threads.
An overload is reported and fails no run: latency counts from the scheduled time, so a run that passes in spite of it has passed.

## 6,000 tips/s on one machine: missed

On the idle machine 5,000 tips/s passes and 6,000 does not (figures in `docs/lab.md`). At 6,000 a tip
costs 5.5 ms, which is 33 cores of 32. The profile is flat:

| Threads | Share of the machine |
|---|---|
| Relay I/O (TLS, sockets, bucket reads), half of it in the kernel | 30% |
| Relay computation (peeling, cover) | 24% |
| Sources (TLS, sockets, receipts) | 17% |
| Client computation (building packets, opening buckets) | 11% |
| Relay state machines; newsroom I/O | 4%; 3% |
| Idle | 10% |

2,000 tips/s already takes 22 cores and 5,000 takes 29, so much of the cost seems to be per batch:
cover, and one bucket read by each of 4,000 newsrooms. Not tried: a longer `min_batch_interval_ms`,
which should cut that part but adds latency at the peak, and a longer jemalloc decay time (page
faults and `madvise` are about 5%).

## Recovery scenarios

All runs at 300 tips/s or as committed. None lost, repeated or altered a tip. The 32-core machine was
shared with builds and other runs, so a late tip there does not separate the system from the machine.

| Scenario | Earlier runs | Last run |
|---|---|---|
| `stale-disks` | Idle 8 cores: ports taken (see Ports). Load 330 to 380, twice: 92% and 89% saved, 47 s | Passed, 19.3 s |
| `full-disk` | Idle 8 cores, older admission limits: 97.7% saved. Load 300 or more, twice: 87% and 94% saved | Passed, 26.8 s |
| `whole-group` | | Passed |
| `long-pause` | Idle 8 cores, older admission limits: refusals. Load 370: 93% saved, 49 s | Passed, 22.6 s |
| `one-way-partition` | Idle 8 cores: 32 s. Load 430: 60 s. Load 200: 31 s. After the fix below, load 400: 32 s | Passed, 28.2 s |
| `clock-skew` | | Passed, 20.7 s |
| `idle-leader`, `epoch-outage` | | Passed on idle 8 cores |

The last runs of the first five kept their data in memory, because the disk was saturated.

In `one-way-partition` an entry batch stalled for 22 s. A member that received nothing still sent
heartbeats, so it stayed eligible for the mixing plan, and an honest member was suspected beside it.
Heartbeats now say when their sender receives none. In the passing run no entry batch took over 10 s.

## Soak: safe, but failed

One run of `scale/soak.toml` at 3ae42bb, with the archive in memory and a load average of 30 to 440
from other work: 900,855 tips offered, 809,295 saved, none lost, repeated or altered, and the offline
newsrooms had all their tips 10 s after they returned. It failed three limits: 89.8% saved, 69,217
tips over 30 s (the slowest 64 s), and a peak RSS of 970 MiB against 512. It has not run on an idle
machine. Median / maximum of the largest relay's use:

| Time | RSS, MiB | Open files | Data directory, MiB |
|---|---|---|---|
| 0 to 300 s | 443 / 617 | 1105 / 4522 | 241 / 365 |
| 300 to 600 s | 540 / 660 | 1169 / 3811 | 318 / 442 |
| 600 to 900 s | 561 / 736 | 1565 / 1920 | 339 / 416 |
| 900 to 1200 s | 652 / 819 | 1894 / 1918 | 302 / 447 |
| 1200 to 1500 s | 612 / 889 | 1093 / 2033 | 303 / 390 |
| 1500 to 1800 s | 641 / 693 | 1084 / 1115 | 283 / 358 |

### With coded push

Two runs at 100 tips/s, with data in memory, on a machine shared with compilers. Neither lost, repeated or altered a tip, and nothing grew but the disk, by retained
batches. Both **failed**, with 94.2 and 95.6% saved and about 7,700 tips over 30 s. The second missed only while the load average was above about 400. In both, misses also coincided
with `partition` and `torn_log`, so only an idle machine can rule those out. The second run's medians, for each third of the load:

| Group | Largest RSS, MiB | Most open files |
|---|---|---|
| Entry | 202, 216, 208 | 61, 57, 59 |
| Middle | 151, 147, 160 | 39, 39, 39 |
| Exit | 195, 207, 208 | 165, 165, 165 |

## Sharing bucket downloads

With 48 cascades, 4,000 newsrooms hold 192,000 long-poll connections and download every bucket 8
times. `share_bucket_downloads` cuts both by 8. It understates the exit groups' egress, so it is off
by default and the report states it. Its effect on CPU was not measured.

## Ports

A recovery scenario appeared to wedge on other machines. Their ephemeral ports started at 16,384, so
outgoing connections had taken the ports of three killed relays, which could not restart. Loopback
networks now use ports 8,192 to 16,383.

The first version of the multi-machine test allowed 10 s for the key ceremony. At a load average of
170 the load started before it ended and 6 of 119 tips were refused. The test now allows 25 s; its
limits are unchanged.

## Dropped handoff chunks

The first runs showed handoffs of either 0.1 s or 1.6 s, with no fault. A download learns its trusted
digest in the poll after the certificate arrives, and dropped the chunks that came in the same group
of inputs. The receiver then waited one hedge delay and demoted an honest source. Keeping 8 MiB of
untrusted chunks (acdd528) gave, with 130-packet batches, 50 to 300 ms delays, data in memory and two
members of every group killed, in one run each:

| | Before | After |
|---|---|---|
| Report to exit certificate, no fault | 6.2 to 9.1 s | 6.1 to 6.6 s |
| Submission to inbox, p50 / max | 11.8 / 21.4 s | 10.7 / 15.6 s |

## Recovery scenarios at cabcfab

Seven of the nine passed. `long-pause` (97.0% saved, 49 s) and `stale-disks` (92.0%, 34 s) failed, without a
loss, while six scenarios and a simulator sweep shared the machine. `long-pause` was normal until the other
five started. One further run of both, on 16 cores of their own and a RAM disk, saved every tip within 19.6 and
17.0 s. That does not tell whether CPU or the disk was the cause.

## Cheating members, with coded push

Each scenario of `scenarios/byzantine` ran three times, with 3 groups of 7 on AMD EPYC virtual machines and emulated
delays of 50 to 300 ms between relays. Most offer 2,000 tips/s. All pass, and none lost, repeated or altered a tip.

| Scenario | Saved | Slowest tip of each run, seconds from submission |
|---|---|---|
| `backlog` | 100% | 97.3, 100.4, 100.8 |
| `censorship` | 100% | 17.1, 17.5, 17.4 |
| `corrupt-mailbox` | 100% | 13.7, 14.5, 12.8 |
| `false-timeout` | 100% | 12.1, 12.8, 13.0 |
| `flood` | 100% | 23.4, 27.6, 21.7 |
| `handoff-crash` | 100% | 16.6, 16.6, 16.8 |
| `handoff-equivocate` | 100% | 13.8, 14.3, 14.0 |
| `malformed` | 100% | 12.3, 12.2, 12.4 |
| `moving-cheaters` | 100% | 25.5, 19.4, 19.1 |
| `overload` | 50% | 17.2, 16.9, 16.6 |
| `replay` | 100% | 15.7, 15.2, 14.9 |
| `slow-leader` | 100% | 19.6, 22.5, 18.7 |
| `stall` | 100% | 21.7, 21.8, 21.2 |
| `stall-and-pause` | 100% | 26.4, 26.2, 26.8 |
| `tamper` | 100% | 18.3, 18.9, 19.4 |
| `tamper-then-stall` | 100% | 19.7, 20.6, 20.1 |
| `withhold` | 100% | 16.0, 18.5, 17.4 |
| `zero-timeouts` | 100% | 15.0, 16.2, 15.3 |

`backlog` has a 40 s batch interval, which makes one batch of over 100,000 tips. `overload` offers twice what its links
admit, and requires 90% of that capacity. In `moving-cheaters` more than two members lie about one batch in turn, so
no deadline applies.

On links of 50 Mbit/s, which are too slow for the cover, the cascade refuses every tip. If its relays wrongly declare 1,000 Mbit/s,
it accepts tips for 30 s before it refuses, and those take up to **63 s**.

## Recovery scenarios, with coded push

Each recovery scenario ran three times on 7 three-core machines, and `crash.toml` once on 21 machines, with emulated delays of 50 to
300 ms. All runs passed, and none lost, repeated or altered a tip.

| Scenario | Saved | Slowest tip from submission, s |
|---|---|---|
| `crash` | 100% | 17.8 |
| `archive` | 100% | 15.9; 16.9; 15.8 |
| `clock-skew` | 100% | 22.4; 22.4; 20.5 |
| `full-disk` | 100% | 22.9; 24.9; 25.2 |
| `idle-leader` | 100% | 22.4; 22.5; 22.5 |
| `long-pause` | 100% | 24.1; 25.0; 24.3 |
| `stale-disks` | 100% | 22.1; 22.6; 23.6 |
| `one-way-partition`, with an outage | 95% | 25.8; 27.6; 25.4 |
| `whole-group`, with outages | 76% | 28.1; 30.8; 28.4 |
| `epoch-outage`, with outages | 46% | 53.5; 52.0; 52.3 |
