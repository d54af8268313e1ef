# The relay's threads, disk writes and allocator

## Problem

`perf record -e cpu-clock` of a whole cascade at 2,500 tips/s gave 50% of relay CPU time to cryptography on the compute
threads, 41% to the I/O threads and 9% to the members' threads. The largest costs outside cryptography were blob files
(about 11%, half of it in buffered writes), the allocator (4%, and 4% more in page faults) and thread wake-ups (4%).

The goal was a profile at 6,000 tips/s. The machine was shared, with load averages from 100 to 600, and the one run at
that rate saved 11% of its tips. Whole-cascade runs varied too much to show a gain of a few percent. So each change was
measured alone with a small benchmark, and its effect on a cascade at the peak is unmeasured.

## Cost of a source's connection

`cargo run --release --example gateway_benchmark -- --rate 2000 --seconds 8`, at MTU 1,500, with about 6,100 connections
open. Each is a handshake, a health request and a packet. Three alternating runs:

| Build | Relay CPU per connection, µs | Resident KB per connection |
|---|---|---|
| First version | 508, 458, 455 | 31 |
| Inputs within 3 ms share one round of the member | 445, 441, 428 | 32 |
| And jemalloc | 404, 406, 417 | 25 |

Three earlier pairs of the first two rows gave 516, 457, 441 against 370, 461, 392. The handshake's cryptography is
about 80 µs of the total. A connection takes 17 TCP segments, and 13 would be the minimum with every acknowledgement
and the client's Finished message merged into other segments; that was not tried.

The wrong guess was that connections caused an entry member's 2 GB at 16,000 connections. They account for 0.5 GB.

## Allocator

With `LD_PRELOAD`, one run each, jemalloc and mimalloc both cut a connection from 31 to 23 KB, and cost 477 and 450 µs
against 471 to 625 for glibc. jemalloc was chosen for its background thread, which returns memory while a relay is idle.

It has a cost. In two small cascades that ran side by side, the time in the allocator fell from 7.2% to 2.7%, but page
faults rose from 2.0% to 5.4%, and the peak resident size did not fall (331 against 361 MiB, with 35% more tips
delivered). Fewer arenas or huge pages might remove the faults, and were not tried.

## Blob writes

A C program repeated the store's system calls on ext4 without a journal. CPU time per blob in µs, two runs:

| Method | 20 KB | 280 KB | 20 MB |
|---|---|---|---|
| New file, page cache | 467, 391 | 1,098, 610 | 33,800, 39,800 |
| New file, direct I/O | 478, 423 | 587, 603 | 7,600, 4,400 |
| Overwrite a deleted blob's file | 250, 247 | 346, 339 | 21,200, 33,400 |

Direct I/O is kept for blobs of 2 MiB or more, where it saves about 1.5 CPU seconds per GB.

Reusing files for small blobs is commit `e097fb5`, and was reverted. In a small cascade it cut the creation and deletion
of files from 5.8% to 3.6% of relay CPU time. Most of that cost is a scan for recently deleted inodes, which ext4 does
only without a journal, and the spare files kept deleted packets and their timestamps on disk.

## Record log

The log overwrites zero-filled space, so that a sync needs no commit of the file system's journal, which would wait for
large blobs. This is by reasoning: the test machine has no journal. The writer thread takes about 1% of relay CPU time.

A corrupt frame in the middle could be handled by truncating there. That would pair old records with new secrets, a
state that no crash produces. The relay discards both instead, and takes the tested path of an empty disk.

## Fuzzing

`QMIX_FUZZ_SCALE=100 QMIX_FUZZ_SEED=1` passed in 562 s with no finding. It delivered 1.9 million decodable mutants to
live members in 200 cascades. The mutations are not coverage-guided, and a mutant keeps its old signature, so code
behind a signature check is left to the simulator's Byzantine members. Archive objects and the clients' own files are
not mutated.

Restarting members from mutated records, as if the checksums matched, found an overflow of the log index and
loops over unchecked ranges of epochs and lane heights. 600 restarts found none of them; 9 of 14 seeds failed
within 1,800. A member now checks its stored checkpoint and decisions against their certificates and votes.

## Invalid records

A record that passed its checksum but was invalid stopped its member until an operator emptied the data directory.

| Option | Outcome |
|---|---|
| Discard the state at once, as after a failed checksum | Rejected on paper. The likely cause is a defect, which can affect all members at the same restart. They would erase every copy of the keys. |
| Skip the one record | Rejected on paper. The watermark would still look current, so the member could sign a slot twice. |
| Discard it only while 2f+1 other members report that they are signing | Chosen. It needs no operator within f faults, and at most f honest members can do it at once. |

The member then takes the path of an empty disk, which makes it abstain. It asks `/v1/status` at each directory poll,
so the peer protocol did not change.

A frame with a valid checksum and an unknown table was treated as torn or corrupt, and dropped without that check. It
now counts as an invalid record. Only the format version distinguishes a newer release's record from an invalid one.

## Threads for bucket reads

In a 30-minute run with 4,000 newsrooms, the largest exit member grew from 540 to 750 MiB over the last 16
minutes. Each batch wakes all waiting readers, and each read took a thread of the blocking pool. With at most
8 reads at once, a second run stayed at about 450 MiB, and its peak fell from 936 to 785 MiB. Other changes
lay between the two runs.

## Job slots

Two slots for batch jobs suited jobs of a whole batch. A job is now one slice, and much of it is serial or waits for the
pool. A throwaway benchmark ran `compute_run` (1,200 packets, 3 layers, about 40 ms of CPU) on two idle eight-core
machines, 1.5 s for each row, beside a short parallel job such as a decode:

| Slots | Jobs per second | Busy cores | The short job, ms |
|---|---|---|---|
| 1 | 92, 112 | 4.7, 4.8 | 1.0, 0.8 |
| 2 | 134, 137 | 5.8, 5.8 | 1.1, 1.2 |
| 4 | 159, 167 | 6.5, 6.3 | 1.9, 1.9 |
| **8** | 200, 176 | 7.0, 6.6 | 2.0, 2.7 |
| 8, with the job itself on the pool | 173, 168 | 6.6, 6.3 | 1.8, 2.0 |

I had expected more slots to delay short jobs by tens of milliseconds. They do not, so there is one slot per thread.
