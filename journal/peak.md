# The peak on long links

The aim was 5,000 tips/s per cascade and 20,000 on at most six, with two faulty members per group and no tip slower than 30 s.
Both were missed. `docs/performance.md` has the method, and the two runs on six cascades.

## How the bottleneck was found

The first runs of coded push failed at 3,000 tips/s with half of the CPU idle. A group's time grew by 0.35 s per 1,000 packets.

1. I guessed that the slices moved in lockstep because their jobs had one priority. That was wrong. A throwaway build logged every
   push, header, shard and job, and a script followed each slice's critical path. Computing took 0.3 to 0.5 s per group, decoding and
   job queues 0.1 s each, and propagation 2.2 s. The rest, up to 6 s at the entry, was link queues and retransmissions.
2. The queues were on the three links that need 22 to 30 MB/s; the others need 5 to 13. We suspected the rate controller, and gave it
   a floor. That was worse (48 s against 39). Its log showed real loss of 5 to 50% in single rounds, at the entry machines' tunnels.
3. At 3,000 tips/s `stall` passed or failed by chance. The cheaters force an epoch end 7 s into the attack. If their two views also fall on
   the epoch's last batch, the next one has 15,500 tips and the run takes 32 to 35 s. Otherwise it has 12,000, and 26 to 31 s. Compare
   variants only at equal batch sizes.

## What each change gained

Single runs on different machines differ by 2 to 3 s, so only the first row, which alternated on the same machines, is firm.

| Change | Slowest tip before, after |
|---|---|
| Coded push with QUIC, against 6d2362f: `kill` at 3,000 | 30.8, 32.1, 29.9 s; 24.6, 23.2, 24.3 s |
| What that costs | Busiest egress 18.6 to 27.6 KB per tip, relay CPU 6.1 to 9.0 ms. At 5,000 tips/s the old design was not run. |
| QUIC with its rate controller, in place of TCP pools: `kill` at 3,000 | 36.0 s; 24.6 s |
| The same: `silent` at 5,000 | 50.0 and 42.5 s; 36.8 s |
| HTTP/2 and prefetching for newsrooms: p99 without faults at 5,000 | 16.0 s; 13.8 s |
| An earlier hedge for a replacement packet: slowest receipt at an epoch change | 14.0 s; 11.6 s |
| A batch interval of 2 s | No gain |

`frozen-reports.md` limits a batch's size. Member 5 receives 91 MB/s while members 4 and 6 receive 53, and `batch-path.md` tries another layer
order for that. Sending nothing to members that have been silent is untried.

## Every run on one cascade

The relays' declared bandwidth is in Mbit/s. Latencies are p50 / p99 / max from submission. The `stall` of 6d2362f is that design's own attack.
The run with 66.5 s reached its 45 s drain timeout with 1,666 saved tips still under way. Every other saved tip arrived. One result,
`silent` at 3,000 on dc3a029, was deleted before it was read.

The first two commits were measured before their last rebase.

| Commit | Tips/s | Fault | Declared | Saved | Latency, s | Largest batch | Variant |
|---|---|---|---|---|---|---|---|
| 54eca44 | 3,000 | kill | 2400 | 100.00% | 19.9 / 32.1 / 36.0 | 11,755 |  |
| 54eca44 | 5,000 | silent | 2400 | 99.72% | 32.0 / 45.8 / 50.0 | 24,700 |  |
| 54eca44 | 3,000 | stall | 2400 | 100.00% | 19.4 / 27.7 / 31.1 | 12,320 |  |
| 54eca44 | 5,000 | silent | 2400 | 100.00% | 25.9 / 39.3 / 42.5 | 23,026 | under a profiler |
| dc3a029 | 5,000 | silent | 1500 | 91.77% | 19.4 / 26.9 / 31.0 | 11,553 |  |
| dc3a029 | 5,000 | silent | 2400 | 100.00% | 24.8 / 33.4 / 36.8 | 16,744 |  |
| dc3a029 | 5,000 | silent | 1800 | 99.61% | 23.1 / 33.4 / 37.4 | 17,139 |  |
| 8205d49 | 3,000 | kill | 1800 | 100.00% | 16.6 / 21.8 / 24.6 | 7,407 |  |
| 6d2362f | 3,000 | kill |  | 100.00% | 19.0 / 27.3 / 30.8 | 9,756 |  |
| 8205d49 | 3,000 | silent | 1800 | 100.00% | 16.9 / 25.1 / 27.8 | 9,135 |  |
| 8205d49 | 5,000 | silent | 1800 | 100.00% | 27.2 / 34.7 / 38.7 | 17,913 |  |
| 8205d49 | 5,000 | silent | 1800 | 100.00% | 29.1 / 43.5 / 48.2 | 24,586 | first link rate 0.25 of the bandwidth; lowest 0.2 |
| 8205d49 | 5,000 | silent | 1800 | 100.00% | 30.6 / 40.1 / 43.5 | 17,743 | busy links rise faster |
| 8205d49 | 3,000 | stall | 1800 | 100.00% | 19.4 / 32.9 / 35.2 | 15,497 |  |
| 6d2362f | 3,000 | stall |  | 100.00% | 19.6 / 50.4 / 53.0 | 4,694 |  |
| 8205d49 | 5,000 | none | 1800 | 100.00% | 12.5 / 16.0 / 19.1 | 7,953 |  |
| 8205d49 | 4,000 | silent | 1550 | 100.00% | 20.1 / 26.8 / 30.4 | 12,605 |  |
| 8205d49 | 5,000 | silent | 1550 | 99.85% | 27.6 / 33.5 / 37.2 | 18,618 | `min_batch_interval_ms` 2000 |
| 8205d49 | 3,000 | kill | 1800 | 100.00% | 15.9 / 20.5 / 23.2 | 7,571 |  |
| 8205d49 | 3,000 | kill | 1800 | 100.00% | 18.5 / 22.6 / 24.3 | 7,325 |  |
| 6d2362f | 3,000 | kill |  | 100.00% | 20.5 / 28.4 / 32.1 | 10,345 |  |
| 6d2362f | 3,000 | kill |  | 100.00% | 20.0 / 27.0 / 29.9 | 12,026 |  |
| 2091590 | 5,000 | silent | 1550 | 99.69% | 28.7 / 36.8 / 42.4 | 17,114 |  |
| 2091590 | 5,000 | silent | 1550 | 94.82% | 27.9 / 60.9 / 66.5 | 40,754 | two lossy rounds |
| 2091590 | 2,500 | flood | 1000 | 98.99% | 20.9 / 25.9 / 28.2 | 4,629 | `admission_rate` 2750; capped links |
| 2091590 | 5,000 | silent | 1000 | 57.85% | 20.1 / 25.5 / 29.4 | 7,731 | `admission_rate` 2500; capped links |
| 2091590 | 2,500 | stall | 1000 | 100.00% | 18.4 / 24.5 / 27.1 | 10,098 | `admission_rate` 2750; capped links |
| bb58308 | 3,000 | stall | 1800 | 100.00% | 19.3 / 26.3 / 28.3 | 12,374 |  |
| bb58308 | 3,000 | stall | 1800 | 100.00% | 18.4 / 31.8 / 34.2 | 15,408 | first link rate 0.3 of the bandwidth |
| bb58308 | 3,000 | stall | 2400 | 100.00% | 16.6 / 23.9 / 26.3 | 12,245 | first link rate 0.25 of the bandwidth |
| bb58308 | 3,333 | flood | 1800 | 100.00% | 13.5 / 17.9 / 21.0 | 6,304 | `admission_rate` 3800 |
| bb58308 | 3,333 | silent | 1800 | 99.88% | 18.3 / 26.0 / 31.5 | 9,141 | `admission_rate` 3800; `epoch_seconds` 50 |
| bb58308 | 5,000 | none | 1800 | 100.00% | 11.6 / 13.8 / 16.4 | 8,138 |  |
| d23591b | 3,000 | stall | 1800 | 100.00% | 16.9 / 24.2 / 26.6 | 12,139 | compute at nice 10; two lossy rounds |
| d23591b | 3,000 | stall | 1800 | 100.00% | 19.3 / 28.4 / 30.6 | 11,935 | compute at nice 10; two lossy rounds |
| d23591b | 3,000 | stall | 1800 | 100.00% | 18.0 / 30.6 / 32.5 | 15,564 | compute at nice 10 |
| 29413c3 | 3,333 | silent | 2400 | 100.00% | 18.7 / 26.3 / 30.2 | 10,097 | `admission_rate` 4700; `epoch_seconds` 50 |
| a2bae09 | 3,000 | stall | 2400 | 100.00% | 17.7 / 25.0 / 27.3 | 12,199 |  |
| a2bae09 | 3,000 | stall | 2400 | 100.00% | 18.2 / 27.1 / 29.7 | 12,258 |  |
| a2bae09 | 3,000 | stall | 2400 | 100.00% | 18.0 / 28.1 / 30.0 | 12,805 |  |
| 3e03e52 | 5,000 | none | 2400 | 100.00% | 10.8 / 12.9 / 14.1 | 8,014 |  |
| 3e03e52 | 3,000 | silent | 2400 | 100.00% | 15.6 / 21.5 / 23.7 | 9,457 |  |
| 3e03e52 | 3,000 | stall | 2400 | 100.00% | 17.6 / 27.6 / 29.5 | 12,327 |  |
| 3e03e52 | 3,000 | kill | 2400 | 100.00% | 15.4 / 19.1 / 21.1 | 6,886 |  |

The 10-minute run (2152cec) was stopped by a signal 45 s after its load, when every saved tip had arrived.

## Latency budget

Median seconds. A floor counts only link delays, at their mean of 0.175 s.

| Stage | Floor | No faults, 5,000 tips/s | Floor with faults | `silent`, 3,333 tips/s |
|---|---|---|---|---|
| Connection, post and receipt | 1.4 | 2.3 | 1.4 | 2.7 |
| Agreement at the entry | 0.7 | 0.8 | 0.7 | 1.3 |
| Entry group | 1.1 | 2.6 | 2.1 | 4.6 |
| Middle group | 1.2 | 2.7 | 2.3 | 5.1 |
| Exit group | 1.2 | 2.5 | 2.3 | 4.4 |
| The rest: waiting for the batch, and the download | | 0.9 | | 1.6 |
| Total | | 11.8 | | 19.7 |

Computing takes about 0.5 s of a group's time. With two members silent, every transfer waits for the slowest of the three remaining links.

## What limits it

| Resource | Cost | Limit on these machines |
|---|---|---|
| Relay CPU | 9 to 12 ms per tip, over 21 relays | About 15,000 tips/s (calculated) |
| Egress of an entry member | 25 KB per packet; a batch has 1,750 packets of cover | 3,200 tips/s on 1 Gbit/s (calculated) |
| An entry machine's tunnel | 80% of its core at 5,000 tips/s under `silent`, an estimated half of it for sources' connections | It then drops up to half of a burst |

## Against the release, on one machine

Three alternating runs on 32 cores with emulated delays, at 1,000 tips/s with two members of every group killed:

| | 6d2362f | 18be7bd |
|---|---|---|
| Slowest tip | 20.5, 20.2, 19.1 s | 21.4, 20.5, 20.5 s |
| Relay CPU per tip | 19.1, 18.6, 18.6 ms | 16.6, 15.7, 15.5 ms |
| Busiest egress per tip | 24.9, 25.0, 26.0 KB | 29.9, 29.8, 29.9 KB |
| Largest RSS | 346, 331, 325 MiB | 442, 428, 433 MiB |

At this load the new code makes about half as many batches, which saves cover and adds waiting.

At 600 tips/s without faults, 70507d9 saved 100%, 79% and 98% with 76, 81 and 84 ms of CPU per tip. Alternating with it, 3800606 saved everything
with 27, 26 and 27 ms, and its slowest tip took 13.7 s instead of 30.8.
