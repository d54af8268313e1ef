# Transport between relays

## Problem

A batch crosses links of 100 to 600 ms round trip in bursts of up to 100 MB, and votes must not wait behind it. One TCP
connection carries about 2.5 MB per round trip with the kernel's default buffer limits, and CUBIC restarts from ten
segments after each idle period.

## Pooled TCP

Each member opens one control connection and a pool of bulk connections to each peer, and uses them in one direction
only. The pool has one connection per 36 ms of measured round trip, from 2 to 32, and one toward the upstream group,
which gets no batches. The bulk connections share one queue and take messages in turn, so all of them stay warm.
`TCP_NOTSENT_LOWAT` keeps a stalled one from holding more than its window. Each socket selects BBR, which keeps its
window across idle periods. `long-distance-tcp.md` has the pacing and the receive buffer, measured between machines.

Connections belong to one cascade, which the first bytes name, instead of tagging each frame. A relay serves two
cascades only while a member is replaced, and separate connections keep one cascade's backpressure from the other.

## QUIC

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

**The comparison at 100 to 600 ms round trip was not run.** This machine's kernel has no `netem`. So QUIC lost on CPU
alone: an entry member at the peak sends and receives about 260 MB/s, which is 0.6 cores with TCP and 2.3 with QUIC, of
8. QUIC may still win on latency where an unprivileged relay cannot select BBR, since its congestion control is in the
process. That case is unmeasured.
