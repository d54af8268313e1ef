# Moving batches over long links

This concerns the TCP pool, which QUIC has replaced: see `transport.md`.

All runs: 21 eight-core relay machines in 7 sites, round trips of 100 to 600 ms at packet level, MTU
60,000, one run each. The machines' traffic passes through a single-threaded user-space tunnel.

## Problem

The first run between machines (922e5cf) delivered everything, but at 5,000 tips/s the median tip
took 36 s. A trace of one batch showed 60 ms for six layers of 10,000 packets and 0.5 s for a warm
transfer, but more than 3 s for a cold one. Late workers were then left out of the plan, and the new
plan used more cold links.

My first guess was BBR leaving its start-up phase early because of the receive window. That was the
smaller part. `ss` showed up to 8% of bytes retransmitted.

## Options

A script sent bursts in 206 KB chunks from a shared queue over a pool, at 550 to 600 ms round trip.
Seconds until the last byte arrived:

| Variant | First 2 MB | Next 10 MB | 30 MB (range) | 100 MB (two bursts) | Retransmitted segments |
|---|---|---|---|---|---|
| 30 connections, BBR (as built) | 2.17 | 2.18 | 2.2 to 3.9 | 4.7, 3.1 | 1,706 |
| + 4 MiB receive buffer | 0.92 | 4.56 | 1.5 to 4.4 | 3.5, 3.6 | 1,047 |
| + buffer, CUBIC | 3.92 | 3.94 | 2.4 to 4.6 | 8.0, 6.2 | 1,129 |
| + buffer, MSS 8,900 | 1.12 | 1.39 | 1.2 to 2.5 | 4.0, 3.6 | 5,632 |
| `SO_RCVLOWAT` to grow the buffer | 1.43 | 1.47 | 1.4 to 4.2 | 4.6, 3.1 | 966 |
| 8 connections, buffer | 0.88 | 1.03 | 1.0 to 1.5 | 5.3, 3.5 | 334 |
| 16, buffer, paced at 30 MB/s | 0.92 | 0.91 | 1.3 to 1.8 | 3.6, 3.6 | 0 |
| **16, buffer, paced at 55 MB/s** | 0.88 | 0.88 | 0.8 to 1.1 | 2.1, 2.1 | 0 |
| 16, buffer, paced at 90 MB/s | 0.89 | 0.90 | 1.1 to 3.3 | 6.5, 3.9 | 1,855 |

The path carries between 55 and 90 MB/s and has a short queue. The pool's connections probe
independently and overrun it, and a loss at the end of a chunk costs a retransmission timeout.

## Choice

A 4 MiB receive buffer, about 16 connections at 600 ms, and one pacer per peer at 420 Mbit/s. The
rate is a constant that fits this path; a pacer that adapts to loss was not built. Since a link now
carries half a copy of a peak batch, the plan stripes each transfer over more senders.

## Steps on the whole cascade

Several changes went into some steps, so their separate gains are unknown.

| Commit | Change | Offered tips/s | Saved | Median end to end |
|---|---|---|---|---|
| 0da26d9 | Before | 5,000 | 73% | 35.7 s |
| c7505fa | Buffer, pacer, wider striping | 10,000, then 15,000 | 87% | 20.3 s |
| bbcf244 | Lane blocks pass batch chunks; sources hedge later | 10,000 with an epoch change | 78% | 26.0 s |
| 4b79169 | Opening proof; bounded hedging; early handoff chunks kept; pipelined bucket reads | the same, twice | 97%, 93% | 23.9 s, 22.1 s |
| f059b83 | Admission waits for real queueing; the middle group forwards large batches | the same | 100% on the machines whose logs I read; one client machine was lost | under 19 s there |

Forwarding cut the busiest entry member's egress from 130 to 90 MB/s at 10,000 tips/s.

## Warming up connections

At MTU 1,500 the first batch after a start paid slow start in every transfer. Each new bulk connection
on a long link now sends 256 KiB of empty frames. One run each, after five idle minutes, on two
separate sets of machines:

| | First tip, no faults | First tip, two down per group | Entry egress at 1 tip/s |
|---|---|---|---|
| Before (9c5888a) | 25.9 s | 46.5 s | 30 to 90 Mbit/s |
| After | 17.2 s | 28.0 s | 26 to 41 Mbit/s |

## What binds now

At 12,000 tips/s the tunnel on entry machines used 76 to 90% of its one core, while the relays left
a third of the machine idle. An entry member then moves about 190 MB/s of batches and 35,000 small
packets per second for 1,900 new TLS connections. At 16,000 tips/s the tunnel dropped packets,
sources hedged, and each gateway saw 7,000 connections per second with almost no goodput. That
collapse lasts until the offered load falls. Bounding the hedging reduced the amplification; it was
not measured again at 16,000.

## Later runs at 10,000 tips/s

These used other machines and a new matrix of round trips in the same range. f059b83 was not run beside
them, so they do not separate a regression from the environment.

| Commit | Load | Saved | End to end p50 / max | What happened |
|---|---|---|---|---|
| e69ebdb | 10,000, 12,000 and 14,000 in turn, no cap | 72.0% | 27.0 / 64.5 s | Refusals began at 10,000. Honest members were left out of all three plans. |
| de378f1, with trace output | 10,000, capped at 1.8 Gbit/s | 88.1% | 26.3 / 59.7 s | Admission refused during the ramp, and the retries made a batch of 32,000. One slow link got its receiver left out. |

61d1cca addresses both causes of the second run. The budget for machines did not allow another.

## Not tried

- Sending lane blocks only to the first layer's workers, and hashes to the others.
- A pacer that adapts to the path.
