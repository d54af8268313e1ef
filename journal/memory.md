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

## Release 0.3: full disks and returning newsrooms

The soak stayed near 260 MiB, but reached 779 during `disk_full` and at least 667 when 400 newsrooms returned. So
the finding under "Wrong guesses" no longer holds for full disks. The runs below used the dev profile on 32 shared
cores. Each figure is one run, in MiB.

### Full disks

A member whose writes failed sent nothing, but still received and mixed every batch, and grew by 10 MiB/s. It is now
suspended while a write fails. Peers push to every connected member, and the receive buffers of all peers hold about
500 MiB at 1 Gbit/s (computed), so it also closes and refuses their connections. It then catches up as after a partition.
The two thresholds for pending writes remain, for a disk that is slow and reports no error.

| 500 tips/s, two full disks per group for 50 s | Before | After |
|---|---|---|
| Largest RSS of a member with a full disk, at the fault's end | 729 | 131 |
| Largest RSS of any member until the load's end | 729 | 248 |
| Slowest tip | 17.8 s | 16.7 s |

### Downloads

Replies were built as fast as they were requested, and only the response budget of 1 GiB bounded them.

| Option | Outcome |
|---|---|
| A smaller budget | Rejected on paper: honest readers would close each other's connections. |
| A read waits until earlier replies are sent | Rejected on paper: a few dozen clients that do not read would block all others. |
| Shorter replies under pressure | Rejected on paper: readers count a short reply as a failure, and each costs a whole archive object. |
| Responses beyond 64 MiB wait in a temporary file | Alone, 549 with 570 newsrooms at a load average of 380. Nothing bounded the replies that waited to be written. |
| That file, and 16 slots from a read's start until its reply is in the file or within the 64 MiB | Chosen. The slots alone were not measured. |

1,140 newsrooms returned at once, after 60 s at 800 tips/s. Replies accumulate only when the readers are slow, which here
took other work on the machine:

| Build | Load average | Largest RSS | Mean download, GB a day |
|---|---|---|---|
| Before | 180 | 584 | 2.81 |
| After | 320 | 379 | 3.79 |
| Before | 26 | 352 | 1.47 |
| After | 28 | 331 | 1.47 |

The extra bytes under load are probably hedged requests. The loads differ, so a contribution of the file is not excluded.

For the cost at the peak rate, 88 readers took batches of 30,000 entries, 18,600 of them in one bucket, from seven stores
over loopback. The table has the mean milliseconds for batches 2 to 4, in alternating runs at load averages of 120 to 230.
Every run transferred 2.04 GB. A whole cascade at 6,000 tips/s was not run.

| Limits | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 824 | 562 | 610 |
| After | 823 | 471 | 336 |
| Every response of 64 KiB or more through the file | 805 | 701 | 431 |

Responses under 64 KiB, the buffers of each response in the file, and all responses on a full disk are still bounded only
through the budget of 1 GiB.

### Floods

In `links/slow-links-flood.toml` honest members reached 461, and the flooders 286. The flooders send shards for future
batches, of which a member keeps 64 MiB for each peer (`UNRESERVED_BYTES_PER_PEER`). A middle or exit member has four such
peers. With 16 MiB the largest RSS was 316. The limit was left unchanged, because honest pushes of large batches use it too.

## The stand-in: a limit that follows the admission rate

`scale/stand-in.toml` reached 675 MiB apart from full disks. The runs below are one cascade with its network, parameters
and 417 tips/s, so `admission_rate` is 942. They used the release profile on 12 cores, which other work shared at load
averages of 70 to 1,700. Figures are the peak RSS in MiB of the entry / middle / exit group, cheaters included.

### The change

A peer may now store one fragment of the packets that the cascade admits in `max_batch_wait_ms`: 7 MiB here instead of
64. The 64 MiB remain as a cap, because a scenario without a bandwidth has an `admission_rate` of a million.

Two flooders in each group for 100 s, with 4,000 mailboxes, alternating. The cores were overloaded in all six runs, and
the cascade refused 15 to 54% of the tips:

| Limit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 64 MiB | 494 / 554 / 651 | 495 / 528 / 630 | 560 / 592 / 600 |
| 7 MiB | 383 / 375 / 408 | 410 / 387 / 473 | 357 / 350 / 420 |

With 400 mailboxes and 110 s, one run each gave 417 / 474 / 563 before and 394 / 358 / 417 after. A run that had enough
processor time, with a flood of 230 s and an epoch change, saved every tip and reached 351 / 307 / 349.
These two runs with the new limit had jemalloc's profiler, and not yet the allowance below.

A smaller limit is full more often, and a full one also dropped headers. Only f+1 headers can reserve memory for an object
whose size the member cannot derive, so that object could stay missing. Headers now get one control message's length
beyond the limit. No run showed this; `overflow_of_later_batches_does_not_block_a_header` fails without the allowance.

### What honest peers need

The guess under "Floods" was wrong: honest pushes hardly use the limit. Headers travel ahead of the shards, and the third
one reserves the whole fragment. A temporary probe recorded the most that any peer stored, as a share of the new limit, in
`simulate scenario` at scale 50 for 50 s:

| Load and link | No fault | `silent` | `stall` | `withhold` | `pause` for 20 s |
|---|---|---|---|---|---|
| 6,000 tips/s, 1,800 Mbit/s declared | 0% | 0% | 8% | 8% | 35% |
| 900 tips/s, 400 Mbit/s | | 0% | 34% | 34% | 58% |
| 350 tips/s, 200 Mbit/s | | | | 38% | |

In all ten, the median, p99 and slowest tip were the same with both limits. Real relays used 37% under `withhold`.

| Option | Outcome |
|---|---|
| A fixed 16 MiB | Rejected on paper: a paused member's peers stored about 13 MiB at 6,000 tips/s, and higher rates would exceed it. |
| No shard before f+1 headers | Rejected on paper: each early shard would cost a request after 2 s. |
| Stop reading from a peer at the limit | Rejected on paper: its shards of an older batch would wait behind those of a later one. |

### The limit was too low

The ten simulations had no flood beside a lagging member. With the simulator's new link model, `worst-derived-rate.toml` took 47.7 s
with this limit, 33.6 s with twice as much, and 33.9 s without one. One exit batch waited 22 s for its acceptance; my
guess is that a member's dropped shards came again only as repeats, on a busy link. The limit is now doubled: 13 MiB at the stand-in's rate. By arithmetic, that adds
27 MiB to the figures of a flood here, which were not measured again.

### The other faults

Each row is one run with the new limit, 400 mailboxes and jemalloc's profiler. Its faults acted in sequence for 30 to 65 s
each, which is shorter than in the stand-in.

| Faults | Peak |
|---|---|
| `partition_outbound`, `pause`, `partition_inbound`, `partition`, `disk_full`, `kill`, each with the return | 238 / 222 / 248 |
| `withhold`, `replay` | 295 / 209 / 241 |
| `stall`, `silent`, `withhold`, `replay` | 367 / 281 / 302 |

All three refused tips, and none lost one. In the last, the cascade nearly stopped for a minute during `withhold`, at a
load average of 1,500, and the clients ran out of descriptors. The run in the row above did not repeat that.

### What remains

The heap profile of an exit member at 415 MiB, in an overloaded flood, had 343 MiB live:

| Data | MiB |
|---|---|
| Its own fragments | 142 |
| Other packet data, of which 40 have no exact stack | 88 |
| Received shards | 34 |
| quinn's receive buffers, 2 MiB for each link | 27 |
| Parity windows | 16 |

A member keeps 5 packet lengths of fragments for each packet in flight, because a joining member may restart. So memory
grows when batches are slow, and only the admission window limits that. In the stopped cascade above, the connections of
waiting sources took about 100 MiB at an entry member. Only the limit of 30,000 connections bounds those.

## The sizing at 3,500 tips/s

Between machines, with `flood` and `stall` at 3,500 tips/s and direct joins, the largest relay had 2,275 MiB, in one run. That is under the limit of 4 GiB.

The sizing covers more than the lab attacks at once. It was a line to 8 GB at 2,500 tips/s, which nobody had derived. By calculation:

| GB | 1,000 tips/s | 2,000 | 3,500 |
|---|---|---|---|
| Batches in flight, scaled from that run less the flooders' shards | 0.6 | 1.0 | 1.7 |
| The bounds of six cheating peers | 1.4 | 1.6 | 2.0 |
| Pending writes | 0.3 | 0.3 | 0.3 |
| The sum, with the 7/16 of the machine that clients may take | 4.1 | 5.2 | 7.1 |
| The sizing, which is now a line to 8 GB at 4,500 | 4.8 | 5.7 | 7.1 |

So a flood of connections beside all other attacks can still exceed 4 GiB. A limit that fits would leave clients almost nothing, and an exit relay has 4,000 newsrooms.

## The bounds at release 0.5

Each peer has its own buffers, so one that floods or does not read delays no other. A peer's new connection replaces its
old one, and a closed connection's buffers are freed at once.

| Buffer | Bound for each peer |
|---|---|
| Datagrams that are put in order or kept for repairs | 13 MiB |
| Datagrams that QUIC has read and not yet decrypted | What one poll of the socket yields, which is a few MiB for all peers together. quinn's queue has no limit, but the thread that fills it empties it before it reads again. |
| Received data that QUIC still holds | One flow control window. Data in small pieces can take up to 2.5 times that much memory. |
| Received messages that wait to be processed | Bulk: one window, but at least 4.1 MiB. Control: 2 MiB. |
| Shards of objects whose size the member does not know yet | One fragment of the packets that the cascade admits in 10 s, at its highest rate since the relay started, with their cover: 20 MiB at an `admission_rate` of 942, 35 MiB at 2,006, 63 MiB at 4,000, and at most 64 MiB. The sender of a direct join gets twice that, and headers may take 512 KiB more. Shards that are sent without a request and requested ones each have this bound. |
| Uncertified lane blocks, in the entry group | Twice `max_lane_backlog` packets for each open epoch |
| Messages that wait to be sent | 32 MiB of control messages, 64 MiB inside QUIC, and one chunk of a whole copy. Up to 512 MiB of blocks and shards are queued by reference, without a copy. |

A member knows an object's size from its batch, or once three senders agree on the object's header. It drops the shards
that exceed the bound before then, and requests them again if it needs them. When a peer that has exceeded it
resynchronizes, the member also drops what it holds of such shards, since they may be junk. It likewise drops a sender's
shards of an object if they leave no room for the fragment that three senders have attested.

Most of the remaining memory is the member's own fragments, which it keeps until their batch is retired. It therefore
grows with the number of packets in flight.

While a disk write fails, or 256 MiB wait for a slow disk, the member is suspended and refuses its peers' connections, so
nothing accumulates. It catches up once its writes succeed. A relay also syncs one byte every second, so that it notices a
hung disk between batches.

Clients have these bounds, whatever their number and however they split their data. Shares are of the machine's memory,
counted as at least 4 GB.

| Data | Bound |
|---|---|
| Connections | A quarter, at 128 KiB each, and at most 30,000. Beyond it, the relay closes the oldest of the address that has the most. |
| Open HTTP/2 streams | A sixteenth, at 16 KiB each, and at most 512 MiB |
| Uploaded directory files | 64 MiB. One upload and one download are verified at a time, in up to 100 MiB each. |
| Bucket replies that are being read | 16 from the disk and 16 from the archive for each cascade, of about 2 MiB each |
| Unsent responses of 64 KiB or more | 64 MiB of memory. Further ones wait in a temporary file in the data directory, and take about 100 KiB of buffers each. With under 4 GiB of free disk space, they stay in memory. |
| Requests of 4 KiB or more, and unsent responses of 16 KiB or more, in memory or in that file | An eighth, and at most 1 GiB. Beyond it, the relay closes the connections with the oldest ones. |

With 4 GB and one cascade, these add up to 2.1 GB. Pending writes add 0.3 GB, and six cheating peers about 1.4 GB at
1,000 tips/s, or 2 GB at 3,500.
