# A relay's memory

## Problem

`scenarios/scale/soak.toml` settled near 450 MiB per relay and peaked at 785, against a limit of 512.

## Method

Shortened copies of the soak ran at its 500 tips/s on 8 saturated cores, with data on tmpfs. A preloaded
`sched_getaffinity` reported 32 cores, so thread and arena counts were those of the real soak. Each figure is one run,
in MiB, for the entry / middle / exit group. "Typical" is the median over time of the group's largest RSS.

jemalloc's heap profile showed that about half of the RSS was live: 158 / 104 / 182 of 321 / 193 / 388. Nearly all live
data was packets of batches in flight and the buffer pool, plus cover blocks at the entry and about 30 MiB of
connections at the exit.

## jemalloc's arenas

45 s without faults:

| Setting | Typical | Peak | Page faults, millions |
|---|---|---|---|
| Default: 128 arenas, 10 s decay | 266 / 155 / 257 | 303 / 177 / 327 | 4.8 |
| 4 arenas | 231 / 128 / 205 | 248 / 140 / 251 | 3.7 |
| 1 s decay | 199 / 107 / 171 | 226 / 127 / 231 | 6.2 |

A short decay costs page faults, while fewer arenas save them. So the build uses one arena and the default decay.
`gateway_benchmark --rate 3000 --seconds 5`, alternating, showed no cost of the shared locks: 525, 461 and 546 µs per
connection with 128 arenas, and 478, 452 and 581 with one. A cascade at 10,000 tips/s was not measured.

## The buffer pool

The pool kept up to three times the latest batch, and rounded each chunk up to 64 KiB. It dates from glibc's allocator
(`x25519-kernel.md`); one jemalloc arena reuses the same buffers, also for received chunks. It is removed. Its own gain
was not isolated. `qmix-lab bench peel`, µs per packet:

| Packets | With the pool | Without |
|---|---|---|
| 1,750, alternating | 8.4, 10.8, 8.4 | 7.9, 9.6, 10.1 |
| 20,000, concurrently | 11.7, 12.4, 14.2 | 11.6, 13.3, 11.6 |

## The bucket store

- Each acknowledgement took a thread of Tokio's blocking pool, and an exit member reached 542 threads. SQLite calls
  rotated over all of them, and SQLite allocates from glibc, which retains memory in an arena for each thread. The
  store now has 14 threads of its own. That alone took glibc's arenas from 91 MiB after 4 minutes to 16 and 39 in longer runs.
  These are upper estimates, since `smaps` merges some adjacent mappings.
- Archive reads took a slot per object, so all waiting replies grew at once. A read now keeps one of 16 slots until its
  reply is complete.
- A refill could buffer 128 MiB for each of 8 buckets. It now buffers 8 MiB each. This bound is by reasoning, and its
  cost in refill time was not measured.

## Results

| Scenario | Build | Typical | Peak |
|---|---|---|---|
| 215 s: pause, wipe, full disk | 4 arenas and 1 s decay only | 283 / 162 / 348 | 430 / 330 / 606 |
| | Everything but the store's own threads | 260 / 151 / 271 | 378 / 271 / 422 |
| 370 s: the first 6 faults, 40 s in every 62 | Before | 356 / 231 / 539 | 455 / 324 / 953 |
| | After | 280 / 154 / 221 | 410 / 298 / 294 |
| 710 s: all 11 faults, 40 s in every 62 | After | 273 / 155 / 232 | 402 / 255 / 348 |

The peak of 953 came when the offline newsrooms returned.

The 710 s run delivered every tip but **failed** its deadline: 559 tips took over 30 s, the slowest 40.1. One exit
batch took 9 s when two disks filled, 22 s after two other members of each group had restarted with old disks. The
370 s runs have the same sequence; their slowest tips took 29.7 s before and 27.0 s after.

## Tried and dropped

Replacing glibc's `malloc` with jemalloc (`override_allocator_on_supported_platforms`) removes glibc's arenas, but the
program then hangs at start under libfaketime, which the clock-skew scenario needs.

## Wrong guesses

Neither send queues to paused peers nor writes that wait for a full disk made a member grow. The flood fault was not run.

## What remains

Entry members now have the highest peaks. When two members return, the group certifies nothing for up to 7.5 s, and the
batches in flight add over 100 MiB. The response budget still allows 1 GiB for clients that do not read.

## The full soak

At 9eb1f1b the peak was 416 MiB, but the run failed. When the offline newsrooms returned, nested rayon jobs overflowed a
client's stack, so 65,629 tips counted as lost. One tip took 30.3 s, probably after two hedges of 6 s against members
with full disks. With a limit on nested jobs and a hedge of 3 s, the run at 0b5145b passed with 361 MiB.
