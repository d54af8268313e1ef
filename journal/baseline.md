# Baseline

The first commit that carries a tip from a source to an inbox through real relay processes is
**70507d9**. Later speed-ups are compared with it.

## First run

`qmix-lab run scenarios/smoke.toml` at that commit (now `scenarios/quick/smoke.toml`), release build
of its tree just before the last rebase: 21 relays with production parameters, 5 to 30 ms stream
delays, 10 to 50 tips/s for 10 s, and two members of every group killed at 5 s. The machine had 32
cores with AVX-512 IFMA and was shared with compilers (load average 50 to 90).

| Figure | Value |
|---|---|
| Tips offered, saved, delivered | 399, 399, 399 |
| Lost, repeated, altered, forged | 0 |
| Receipt p50 / p99 / max | 0.28 / 0.74 / 0.88 s |
| Submission to inbox p50 / p99 / max | 12.7 / 17.9 / 18.1 s |
| Smallest batch | 1,750 packets |
| Relay CPU | 50 s in all, for 4 batches |
| Largest RSS | 195 MiB |

## Under load

The same binary ran the 2,000 tips/s crash scenario once, while the machine's load average was 100 to
350. It saved 2.4% of the tips. That figure describes the machine and the load generator, whose
process got under one core and ran out of file descriptors; see `lab.md`.

So to compare throughput with the baseline, drive it with `run-machine` and several client machines,
on hardware that does nothing else.

## Against 20e9a3a

Three alternating runs on an idle 32-core Zen 3 machine without IFMA of `one-machine.toml` at 600 tips/s for 40 s are below. Most of
that gain should be the AVX2 kernel (`x25519-kernel.md`); the changes were not timed separately there.

| Commit | Saved | Median latency, s | Slowest, s | Relay CPU per tip, ms |
|---|---|---|---|---|
| 70507d9, the first complete version | 64%, 63%, 53% | 24.9, 26.2, 39.4 | 34.8, 34.2, 46.2 | 87, 89, 98 |
| 20e9a3a | 100% in each | 8.5, 9.0, 10.2 | 12.2, 12.6, 13.1 | 28, 30, 31 |

## Against bd7e950

The same load and kind of machine, in three alternating runs. The changes were not timed separately.

| Commit | Saved | Median latency, s | Slowest, s | Relay CPU per tip, ms | Busiest member's egress per tip, KB |
|---|---|---|---|---|---|
| 70507d9 | 68%, 72%, 63% | 24.9, 21.9, 24.0 | 30.8, 28.9, 38.2 | 81, 75, 91 | 48, 38, 51 |
| bd7e950, with packet format 2 | 100% in each | 8.3, 8.2, 8.6 | 11.3, 11.1, 11.2 | 21, 21, 24 | 25 in each |
