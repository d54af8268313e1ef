# The 1,008-relay run

## Sizing

Every attempt below ran out of CPU time or files. The two scenarios now follow from measured costs. **Neither has run at this
sizing**, because the budget for machines was spent. They would take about 600 and 900 core-hours.

### Costs

A least-squares fit to ten windows of the runs in `peak.md` and `idle.toml`, with one relay per machine. T is the relay's traffic, in and
out, in units of 100 MB/s, and k its cascade's thousands of tips/s. Cores include the machine's single-threaded tunnel.

| Member | KB per packet, in + out | Cores | Of which the tunnel |
|---|---|---|---|
| Entry | 18 + 24 | 0.16 + 1.25 T + 0.24 k | 0.05 + 0.20 T + 0.05 k |
| Middle | 18 + 18 | 0.29 + 1.22 T | 0.08 + 0.19 T |
| Exit | 17 + 14 | 0.35 + 1.58 T | 0.10 + 0.22 T |

Under load the fit is within 32% of each run's median machine. The slowest machine usually took 1.2 to 1.6 times the median, which is what the
40% margin is for. A cascade below 700 tips/s adds 350 cover packets/s, and a busier one half of its tips, up to 1,170.

| Check, not used in the fit | Predicted | Measured |
|---|---|---|
| `archive.toml`, three relays per machine, two runs: traffic | 71 MB/s | 69; 68 |
| The same: cores, and the tunnel's | 1.81, 0.39 | 1.69, 0.25; 1.57, 0.24 |
| One local cascade at 417 tips/s: an entry member's egress | 18.4 MB/s | 19.2 |
| The same: cores of one member of each group, without a tunnel | 1.60 | 0.58 to 0.91 |

So the model is too high where relays share a machine. It also predates the savings below.

A source takes 7 ms per tip: 6.2 ms measured at 8 tips/s per cascade and process, and the rest for the tunnel. That is three times the
cost at one cascade, because a client machine then shares no receipt certificate and no wrapping call between tips. Real sources never do.
The 4,000 newsrooms take 1.2 cores per cascade (`idle.toml`) and an estimated 8 for their bytes. The busiest mailbox adds 0.7 on its machine.

### Predictions at 20,000 tips/s

For the busiest machine. Brackets are for one that has a member of a flooded cascade. Memory is from local runs, and a
machine has 4 GiB per core and 20,000 files per process.

| Machines | Cores used | Tunnel | MB/s, in + out | Memory | Files per process |
|---|---|---|---|---|---|
| `worldwide.toml`: 252 of 6 cores, with 4 relays each | 2.8 (3.3) | 0.57 (0.65) | 108 (148) | 0.5 (0.7) GiB per relay | 700 |
| 128 clients of 4 cores | 2.3 | 0.3 | 25 | 1 GiB | 2,200 |
| `thousand-machines.toml`: 756 relays of 2 cores | 0.8 (1.2) | 0.16 (0.22) | 38 (73) | 0.5 (0.7) GiB | 1,500 |
| 236 clients of 2 cores, and 8 of 4 for the busiest mailboxes | 0.8, 1.5 | 0.2 | 20 | 1 GiB | 1,800 |

- Relays declare 400 Mbit/s. Four of them then fit in one tunnel, and a flooded cascade stops at 1,760 packets/s.
- With a cap of 400 Mbit/s and an epoch change at 417 tips/s, the simulator's slowest tip took 16.6 to 22.8 s from its receipt under eight kinds of fault.
  `flood` was the worst. Under load the simulator is up to 6.3 s too low.
- One core would be 63 to 74% busy, and overloaded under `flood`. So all 1,000 machines have two, which leaves room for 36 cascades beside the clients.
- The predicted ceiling is 42,000 tips/s, set by the declared bandwidth. The clients reach about 52,000, so the steps end at 50,000.
  **100,000 tips/s does not fit in 2,048 cores:** relays would need 1,800 and clients 750, with nothing free.

### The flooded cascades are expected to fail

Real processes contradict the simulator. These are single local runs of one cascade at 417 tips/s, with members 0 and 1 of every group under `flood`.
Other work kept the machine's cores busy in all four.

| Bandwidth, Mbit/s | `admission_rate` | Saved | Slowest from the receipt | Largest RSS |
|---|---|---|---|---|
| Capped at 400 | 2,500 | **26%** | **39.8 s** | 586 MiB |
| Declared 400, as in both scenarios | 2,500 | **70%** | **36.3 s** | 679 MiB |
| Declared 400 | 750 | 100% | 25.4 s | 657 MiB |
| Declared 1,000, which four relays cannot have on one tunnel | 2,500 | 100% | 21.1 s | 727 MiB |

None lost a tip. The likely cause: where the capacity binds before `admission_rate`, two flooding lanes fill the links to 90%, and batches are then too slow.
I did not confirm it or try a lower limit. The scenarios keep the production rate, so this has to be fixed before they run.

## Fixed costs

Percent of a core for an idle relay with 4,000 mailboxes, in three alternating runs on a busy machine. The second build also has unrelated changes.

| Build | Entry | Middle | Exit |
|---|---|---|---|
| Before | 4.4 to 4.9 | 5.6 to 6.4 | 4.8 to 5.4 |
| An unchanged heartbeat every 800 ms instead of 400, and no second check of an unchanged directory (0.2) | 2.3 to 2.9 | 3.0 to 3.7 | 3.5 to 4.0 |
| A heartbeat's copy is sent only before another frame | 1.5 to 1.8 | 1.7 to 2.1 | 2.3 to 2.8 |

Each newsroom acknowledged every cascade every 4 s, and all seven exit members verify each acknowledgement: 270,000 signatures/s at 48
cascades. The interval is now 4 s per cascade, up to 60 s. At 417 tips/s the gains of all these changes were below the machine's noise.

I expected lanes to dominate at 417 tips/s, as they did before blocks were cut every 400 ms. They no longer do. Of all CPU time, computation takes 35%, HTTPS and
jobs 17%, links 14%, the state machines 5%, the bucket stores 5% and the clients 23%. So I left the block interval alone.

Also left:

- An entry relay with 13 compute threads has about 100 threads, most of them idle in Tokio's blocking pool. A cap could deadlock while writes wait for a full disk.
- A process caches the wrapping tables of four key sets. With more cascades, the load generator pays 0.4 ms more per tip. A real source gains nothing from a larger cache.
- A newsroom holds 7 connections per cascade, and sends three long polls per batch.

## Attempts

1. 63 relay machines, 14 client machines. Refusals began at the top of the ramp. With 9 machines per
   site and 3 groups per cascade, round-robin placement had put every entry member on a third of the
   machines. Placement now spreads each group position by itself.
2. The same machines after that fix. It failed again. Machines with a flooding relay moved 200 MB/s at
   400 tips/s, the others 120 MB/s each way at the peak, and the client machine that I checked was
   96% busy. A tip costs a client twice as much as with one cascade, probably because packets are
   built and receipts verified in much smaller batches.
3. 98 relay machines, 28 client machines, `kill` in place of `flood`. This is another, easier
   experiment; the committed scenario is unchanged and still fails. It carried the peak and lost
   nothing, but missed the latency and memory targets. The figures are at the end.
4. The committed scenario on 126 four-core relay machines (61d1cca with the patch of 43b0bbc):
   the cores of the second attempt with twice the tunnels. The tunnels were about 60% busy, but the
   machines 72 to 96%. It ran to the end, saved 70.2% and lost nothing. Once some cascades refused, a source
   machine opened 7,000 connections/s for 770 tips/s, and ran out of file descriptors.
5. A ninth of `thousand-machines.toml` at 20e9a3a: 5 cascades on 105 one-core machines. At 440 tips/s per
   cascade the entry machines had no idle time, and refusals kept them there until the load ended. A batch
   then took up to 100 s. The later groups' agents took 30 s without a batch for the end of the run, and
   stopped at 360 s, just as the entry groups certified their backlog. So 7,372 saved tips count as lost.
   They were not seen to arrive. Relay machines now run until the drain timeout.

In the third attempt the shared follower always served the busiest mailbox of a bucket first, which can
starve the other seven. That is fixed, and may explain its 161 s; I did not confirm it.

Rehearsing on one machine showed an entry member at 36% of a core for 420 tips/s, mostly per block. Cutting
small blocks every 350 ms instead of 150 lowered that to 23%, and added 0.14 s to the median receipt (one
run each, with different faults). Two jemalloc arenas did not lower the largest RSS (625 against 612 MiB).

## Wrong guess

I expected more cascades to be the easy way to the peak. Each cascade adds 1,750 cover packets per
batch, so 48 cascades at 420 tips/s each move 2.4 times the bytes of the tips alone, even at a 3 s
interval. Few active cascades are cheaper and give larger anonymity sets.

## Receipt to inbox by fault, third attempt

Seconds, without the 4 busiest buckets. The slowest tip of every kind took 116 to 132 s and went to a
bucket above the twelfth, which points at a client machine and not at the fault. I did not confirm that.

| Fault | p50 | p99 | Over 30 s |
|---|---|---|---|
| `slow_leader` | 13.2 | 29.6 | 0.9% |
| `false_timeout` | 14.4 | 34.6 | 1.7% |
| `equivocate` | 14.2 | 28.4 | 0.7% |
| `censor` | 13.6 | 29.6 | 0.9% |
| `tamper` | 16.3 | 28.2 | 0.5% |
| `withhold` | 16.1 | 50.3 | 7.1% |
| `replay` | 11.9 | 70.6 | 14.3% |
| `corrupt_mailbox` | 15.3 | 39.5 | 2.1% |
| `kill` from the start | 20.1 | 40.5 | 7.1% |
| `kill` at the peak | 16.8 | 28.3 | 0.4% |
| `wipe` | 17.2 | 27.5 | 0.3% |
| `rollback` | 15.1 | 23.6 | 0.2% |
| `pause` | 17.6 | 37.0 | 5.4% |
| `partition` | 18.0 | 32.7 | 2.1% |
| `disk_full` | 19.2 | 44.4 | 6.6% |

Relays of different cascades share machines, so a row also reflects its neighbours.

## Power loss and partition on separate machines

One cascade on 21 machines at 2,000 tips/s. Three middle members were cut off for 10 s. Later all 7
entry and all 7 exit machines lost power one after another, with unsynced writes dropped, and were
restarted. Sources were refused during both outages. All 128,934 saved tips arrived once; the slowest
took 56 s from its receipt.

## Figures before coded push

`scenarios/scale/worldwide.toml`: 48 cascades, a 50x ramp to 20,000 tips/s, five minutes at the peak,
and two faulty members in every group. `min_batch_interval_ms` is 3,000, and the newsrooms of a bucket
share one download.

**The scenario fails.** The table is for 61d1cca on 126 four-core relay machines and 36 client machines.

| Measure | Target | Result |
|---|---|---|
| Lost, repeated, altered, forged | 0 | 0 of 4,524,504 |
| Saved | 99.9% | **70.2%** |
| Smallest batch | 1,000 | 1,750 |
| Receipt to inbox, p99 | 15 s | **80 s** |
| Receipt to inbox, slowest | 30 s | **132 s** |
| Largest RSS | 512 MiB | **1,146 MiB** |

At the peak the relay machines ran out of CPU, of which their tunnels took about a third. Refused sources
then opened nine connections per tip, and two thirds of the refusals were the client machines' limit on
open files. One site was cut off from 380 to 420 s, while that backlog drained; sources were served throughout.

![1,008 relays](images/worldwide.png)

With 98 eight-core relay machines and `kill` in place of `flood`, an earlier commit saved 99.95% of 6.4 million
tips and lost none, with a p99 of 161 s.

### One relay per machine

`thousand-machines.toml` has run only at a ninth of its size: 5 cascades on 105 one-core machines, at 20e9a3a.
**It collapsed at the start of its peak, 440 tips/s per cascade,** against a goal of 2,200. Connections used up
the entry members' one core, 6% of all tips were saved, and they took up to 255 s. The lab stopped the later
groups 30 s after the load, while the entry still held 7,372 saved tips, so those were not seen to arrive.

At 9eb1f1b one cascade on 21 such machines did not collapse, without faults and with 400 mailboxes. It saved all of 500 tips/s
for 55 s, and then about 490 of 1,600 tips/s for 110 s. None of 98,517 was lost, and the slowest took 30.3 s from its receipt.

## Power loss and the soak at its own rate

`power-loss.toml` ran at 6a18d0f on 21 one-core machines, whose unsynced writes were dropped: first in the entry group, then everywhere. Of 8,322 tips,
1,626 were refused and 6,696 saved. Each of those arrived once.

![Power loss](images/power-loss.png)

`soak.toml` ran at 726ee61 and 500 tips/s, on tmpfs, beside other tests. It saved and delivered all 900,855 tips, and memory and open files did not grow.
It missed two limits. 739 tips were late, in two periods with load averages of 300 to 500. RSS reached 768 MiB at the end of
`disk_full`, against a limit of 512, and then fell back. The likely cause is the queue of failed writes, which may hold 1 GiB.

![Soak](images/soak.png)

The capped flood above was repeated after the admission changes, with 400 mailboxes. It saved 100% within 28.5 s, while 959c77b saved 88% within 31.8 s
beside it. The simulator predicts 19.7 s, so the margin is small and the difference is unexplained.
