# Transport between relays

## Problem

A batch crosses links of 100 to 600 ms round trip in bursts of up to 100 MB, and votes must not wait behind it. One TCP
connection carries about 2.5 MB per round trip with the kernel's default buffer limits, and CUBIC restarts from ten
segments after each idle period.

## First choice: pooled TCP

The last commit with this transport is `623a9f5`.

Each member opens one control connection and a pool of bulk connections to each peer, and uses them in one direction
only. The pool has one connection per 36 ms of measured round trip, from 2 to 32, and one toward the upstream group,
which gets no batches. The bulk connections share one queue and take messages in turn, so all of them stay warm.
`TCP_NOTSENT_LOWAT` keeps a stalled one from holding more than its window. Each socket selects BBR, which keeps its
window across idle periods. `long-distance-tcp.md` has the pacing and the receive buffer, measured between machines.

Connections belong to one cascade, which the first bytes name, instead of tagging each frame. A relay serves two
cascades only while a member is replaced, and separate connections keep one cascade's backpressure from the other.

## QUIC on loopback

Commit `0df6bb8` has the QUIC side of the benchmark, in `crates/qmix-lab/examples/link_benchmark/quic.rs`: quinn 0.11,
one connection, one stream per chunk, a 256 MiB window. It was never wired into the relay. The TCP side is the relay's
real transport. Both encode, decode and hash every chunk.

Five bursts of 100 MB, 1.5 s apart, over loopback with MTU 1,500 and no delay, in three alternating runs on a heavily
loaded 32-core machine:

| | CPU seconds per GB, both ends | Seconds per burst |
|---|---|---|
| Pooled TCP | 2.40, 2.37, 2.76 | 0.08 to 0.22 |
| QUIC with BBR | 8.18, 9.24, 8.76 | 0.35 to 0.85 |

QUIC with CUBIC cost 8.1 s per GB in one run at loopback's default MTU.

The comparison at 100 to 600 ms round trip was not run at that time. This machine's kernel has no `netem`. So QUIC lost on CPU
alone: an entry member at the peak sends and receives about 260 MB/s, which is 0.6 cores with TCP and 2.3 with QUIC, of
8. QUIC may still win on latency where an unprivileged relay cannot select BBR, since its congestion control is in the
process. That case is unmeasured.

## QUIC with a rate controller

Coded push changed the traffic to bursts of about 1 MB, with up to 30 transfers in sequence. The pool's 420 Mbit/s was
also fitted to one network. BBR paces at a multiple of the bytes that a connection sent in one round trip, so it spreads
a small burst over a fifth to a half of a round trip, on a path of any speed. A process cannot change that in the kernel,
but quinn takes a congestion controller as a parameter. The first one, in `dc3a029`, keeps a rate, and changes it only on
evidence: over 3% loss or 150 ms of queueing lowers it, and a round that used half of it raises it.

All figures come from `link_benchmark` on eight-core virtual machines, whose traffic passes through a user-space tunnel.
They are the seconds from a burst's start to its acknowledgement, **less the round trip**, as mean / worst. Bursts are
1.5 s apart, and every machine sends to all others at once.

Four machines, MTU 60,000, `bandwidth_mbit` 2,400, three alternating runs. Two of the twelve paths carried only about
25 MB/s, and the others 50 to 130:

| Path | 1 MB, TCP | 1 MB, QUIC | 10 MB, TCP | 10 MB, QUIC | 30 MB, TCP | 30 MB, QUIC |
|---|---|---|---|---|---|---|
| 100 ms | 0.03 / 0.06 | 0.02 / 0.04 | 0.21 / 0.54 | 0.18 / 0.38 | 0.64 / 2.12 | 0.52 / 1.51 |
| 300 ms | 0.07 / 0.09 | 0.03 / 0.05 | 0.22 / 0.30 | 0.29 / 0.75 | 0.63 / 1.42 | 0.81 / 1.65 |
| 600 ms | 0.13 / 0.16 | 0.02 / 0.06 | 0.28 / 0.30 | 0.27 / 0.86 | 0.64 / 1.18 | 0.86 / 1.38 |
| 600 ms, 25 MB/s | 0.12 / 0.15 | 0.02 / 0.02 | 1.97 / 3.65 | 0.89 / 1.51 | 3.10 / 5.53 | 1.76 / 3.60 |

Both took about 7 CPU seconds per GB sent and received, the idle relay included.

Two machines, MTU 1,500, 600 ms, `bandwidth_mbit` 1,000, two alternating runs (one for the idle row):

| Case | 1 MB, TCP | 1 MB, QUIC | 10 MB, TCP | 10 MB, QUIC |
|---|---|---|---|---|
| No loss | 0.38 / 0.66 | 0.08 / 0.09 | 0.51 / 1.01 | 0.51 / 0.78 |
| After 5 idle minutes | 0.34 / 0.34 | 0.08 / 0.09 | | |
| 1% loss each way | 1.30 / 3.17 | 0.85 / 2.11 | 1.61 / 3.04 | 1.39 / 1.88 |

There QUIC took 18% more CPU time without loss, and 73% more with it.

**Choice: QUIC.** It wins on the bursts that the protocol sends, on slow paths and under loss. What got worse:

- On paths that fit the old constant, large bursts are up to 0.2 s slower on average. Finding a rate means exceeding it
  now and then, and each such loss costs a round trip.
- It needs more CPU time at MTU 1,500, a UDP port and large socket buffers.
- A crashed peer is noticed after 8 s instead of at once. Nothing on a batch's path waits for that.
- It does not yield to loss below 3%, so it takes more than an equal share from CUBIC on a shared link, up to `bandwidth_mbit`.

Steps on the way, one run each unless stated:

| Version | Result |
|---|---|
| Multiply by 0.8 in each congested round, and recover slowly | 60 MB bursts took 7.0 s on a path on which TCP took 1.6 s. |
| Keep 90% of the delivered rate, and recover faster while saturated | The first table |
| Start at 1/7 of the bandwidth, not 1/5; rise from half utilization, not a quarter | Means within 0.1 s of the first table; the second table |
| Limit the window to 150 ms of queueing, and do not rise while a queue forms | In a model with an unlimited buffer, the longest queue fell from over 1.1 s to under 0.6 s. Not benchmarked between machines. |
| Never lower the rate for delay; give links their own threads; send small control frames twice (`a90da6a`) | See below |

Lowering the rate for delay was a mistake that no link benchmark showed. In a whole cascade at 5,000 tips/s, the entry's
machines delayed all their links at once. Each busy link fell to 25 to 28 MB/s, just its mean demand, and shards waited
3.5 to 4.8 s. On one overloaded machine, a batch spent 100 s in the entry's layers. In the same run between machines, a
header came a round trip late on 3 of 12 hops, behind a lost datagram of the control stream.

With those changes, 3,000 tips/s with two crashes per group gave a slowest tip of 24.6 s, against 36.0 s with the TCP pool.
Other changes lay between those two runs. At 5,000 tips/s with two silent members per group, the entry's tunnels drop 5 to
50% of single rounds. The 600 ms links into its busiest member then stay at 13 to 25 MB/s with up to 7 s of backlog. I
guessed that the controller gave up too much there. Both more aggressive variants were worse, in one run each:

| Variant | Slowest tip | Its baseline |
|---|---|---|
| Start at a quarter of the bandwidth, and never go below a fifth | 48.2 s | 38.7 s |
| A busy link slows only after two lossy rounds in a row | 66 s | 42.4 s |

quinn had seemed to stall above an MTU of 8,000. It passes ten datagrams to one system call, which fails above 64 KB, and
ignores that error. The socket now splits such batches. A shard is no longer copied when it is encoded or decoded; the
gain of that alone was not measured.

Not tried: a TCP pool with an adaptive pacer. `parity.md` compares quinn's own BBR, and replaces the copies of control frames.

## Forward secrecy

Seeds crossed connections whose TLS keys lasted for days, so a recording and a seized relay opened erased epochs.

| Option | Outcome |
|---|---|
| TLS key updates | Rejected on paper. It depends on which earlier secrets the TLS library keeps, and heals nothing after a theft. |
| A new connection for each secret, or each epoch | Rejected on paper. The handshake leaves keys on the stacks of shared threads, and messages lose their order. |
| A hash ratchet from one exchange per connection | Rejected on paper. A thief of the state reads all later seeds of that connection. |
| HPKE to a one-time key of the receiver | Chosen. The receiver issues the next key after each use, so only a second secret within a round trip waits. |

The keys come from the kernel, because a generator in the process keeps the state that produced them. The TLS buffers now
hold only ciphertext of seeds, so the padding that overwrote them is gone. In a run of `qmix-lab trace`, the memory of
20 relays opened 0 of 220 sealed messages, and that of the control relay, which keeps its keys, all 25 of its own.

## What limits one path

The simulator assumed 170 Mbit/s per path, from the tunnels of the test machines. `link_benchmark` between two processes on a shared machine, with
1 Gbit/s and an MTU of 1,500, one run each. The figure is the median Mbit/s of six bursts of 12 MB, over their time less the round trip.

| Round trip | Loss | 0.4, without a cap | With [its own pacer](link-cpu.md), behind a queue of 25 ms |
|---|---|---|---|
| 600 ms | None | 250 | 360 |
| 600 ms | 2% | 270 | 350 |
| 100 ms | None | 520; the first burst 290 | 690; the first burst 320 |
| 100 ms | 2% | 520 | 470 |

So the limit is qmix's own. A connection starts at a third of the link, and its flow control window of 0.7 s at that rate keeps it there at 600 ms.
Both follow from `LinkShare::peak_fraction`. They stay, because up to four senders share a joining member's downlink, and the next section shows
that they already overflow it. Whether an Internet path carries such bursts without a policer's loss is a question for real machines.

## A flooded downlink behind a short queue

With 300 ms, 2% loss, queues of 25 ms and two flooding members, real relays were far slower than the simulator. A build that logged every round
showed two faults at 800 tips/s on 400 Mbit/s:

- **The rate ratcheted down.** The target's queue overflowed briefly in one round of seven, whoever caused it. Each time, every honest sender lost over a fifth of
  its rate, and regained little. They ended at a tenth of the link, which is their mean demand, while the flooders kept their shares.
- **Parity froze too low.** Datagrams counted when they were sent, and their losses a round trip later, so a young estimate was too low. Each congestion
  then kept it for 5 s more. 37% of the rounds to the target had under 7% of parity, and lost a round trip to ordinary loss. With datagrams counted at their
  acknowledgement, and the rounds between congestions counted too, that share fell about tenfold. By itself this did not change the slowest tip of a saturated run.

The machine was too busy to rank controllers with real relays. So the production connections ran on a paused clock: eleven senders into one emulated downlink of
200 Mbit/s, with the joins and handoffs of 500 tips/s at random times, and two flooders at their shares. The figure is the mean seconds of a join, less the link delay, over two or three seeds.

| Controller | Flood | Flood, 30% more load | No flood | No flood, a tenth of the load, on a tenth of the stated link |
|---|---|---|---|---|
| As before | 2.3 | 4.7 | 1.1 | 1.5 |
| The same behind a queue of 500 ms | 1.2 | | 0.6 | |
| Never above the first rate | 2.3 | | 1.1 | |
| A decrease by 5% instead of 20% | 2.2 | | 1.1 | |
| At least 16% of parity | 2.4 | | | |
| Undo an isolated decrease once | 2.0 | 4.3 | | |
| Never below half of the first rate | 1.7 | 2.5 | 1.2 | 2.5 |
| **Below half only after five congested rounds in a row** | **1.8** | **3.0** | **1.1** | **1.6** |

Real relays on the same links, with links, load and cover at a fifth of 2,500 tips/s on 1 Gbit/s, in two simultaneous pairs at a load of about 100: the slowest tip
took 44.6 and 35.8 s before, and 38.0 and 34.1 s after. The later build also resends a lost shard earlier. At a lower load the earlier build had taken 28.3 s, so these runs
show only the direction.

**What stands in the way.** Even without a flood, a short queue doubles a join's time. Transfers overlap at random, their rates add up to more than the link, and each overflow
costs a round trip. Feedback cannot prevent that, since a transfer is shorter than a round trip. And the flooders' shares are sized for a full link, whatever the admission rate is,
so they take about 40% of the target's downlink. Shares that follow the admission rate are the next thing to try.
