# The busiest newsroom

## Problem

It gets 3,000 tips/s, so 10 million in an hour. `fetch` printed 970 tips/s, because each took two fsyncs. The page's status counted
all tips, its list collected all their numbers, and both waited for the connection that stores tips.

## Printing

| Option | Outcome |
|---|---|
| Record each tip without an fsync, and sync groups | Rejected on paper. A kill would still repeat only one tip. But the next run cannot sync the killed one's output, so a power loss soon after would lose printed tips. |
| Chosen: up to 1,024 tips share both fsyncs | A crash repeats its group, and marks all of it, also the tips that it had not reached. |

## Status and list

| Option | Outcome |
|---|---|
| Counters that triggers keep in the database | Rejected on paper: a new format, another table that damage can falsify, and no answer to "how many are newer than this one". |
| Chosen: counts for each block of 1,024 tips, in memory | The triggers of the search already tell which blocks have changed, in any process. The first count reads one index. |

A list without a search text now walks back from its position. The page reads through a second connection, since each commit holds the
first.

## Writes

**The target of 3 times the received bytes is missed, and nothing was changed for it.** By arithmetic, a tip of 2,048 bytes in an inbox of 10 million costs:

| Write | KB |
|---|---|
| Its entry in the spool | 2.1 |
| Its row, alone in a page of 4 KiB, in the log and then in the database | 8.2 |
| A random page of `tip_digests`, in both | 8.2 |
| Page splits and the other indexes, as the remainder of the measured 22 KB | 3.7 |

The spool, the log and the database each need the tip once, so 2.9 times is the limit of this design when all entries are the newsroom's.
Larger pages pack the rows but multiply the cost of the digests. Three levels of sorted digest tables would give about 7 times, and recent
digests in memory with pages of 16 KiB about 4.3 (both on paper). Reaching 3 takes that and the texts in append-only files beside the database.

## Measurements

These call the library as `fetch` and `serve` do, with a mock exit group and tips of 2,048 bytes without reply keys. They ran in the test profile
on 4 threads of a shared machine, at load averages of 50 to 180. `strace` adds 5 ms to each sync.

```sh
RAYON_NUM_THREADS=4 strace -f --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=5000 \
  cargo test -p qmix-newsroom --test newsroom busiest_newsroom -- --ignored --nocapture --test-threads 1
```

| Measure | Result | Target |
|---|---|---|
| Downloading, storing and printing 210,000 tips, three runs | **7,900, 9,100 and 10,000 tips/s** | 10,000 |
| The same before the checks of a printed tip shared one snapshot, four runs | 6,300 to 8,200 tips/s | |
| Status with 10 million tips while 3,000 a second arrive, one run: median, slowest | 0.8 ms, 8.5 ms | 200 ms |
| A list of 50 | 1.1 ms, 9.2 ms | 200 ms |
| The first count after a start | **0.68 s** | |
| From a batch of 10,500 tips to the inbox | 1.1 to 1.6 s | |
| Writes per received byte, if all or 40% of the bucket is the newsroom's | **10.5, 5.0** | 3 |

The 10 million earlier tips are 3 bytes long, and the file is in the page cache. A list with a search text still reads all tips.

## Tips with reply keys

Such a tip has two hashes and a thread, so it changes three random pages instead of one. The measurements above had none. Now a tip's row is written once,
the check for a requested entry is a query instead of a deletion, and a group of printed tips shares one snapshot for its marks. Without added delay,
one run each on the shared machine, `fetch` rose from 10,800 to 13,200 tips/s without reply keys, and from 7,100 to **7,800** with them. These changes went in together.
With reply keys, storing takes three quarters of the time, and most of that is the wait for syncs of the rewritten index pages.

With the command above and `--release` on an idle EPYC, `fetch` reached 12,800, 11,500 and 12,100 tips/s without reply keys, and **9,200, 9,300 and 8,600** with them.
The old code was not run there. At load averages of 200 to 570, one run in the test profile reached only 3,600 and 5,400. Under that load, `serve` with 10 million tips wrote **10.6**
and **5.0** times what it received, and **7.3** times with reply keys in 40% of the bucket. The slowest status took 17 ms, and the slowest list 41 ms.

The writes were left as they are again. Keeping recent hashes in memory would reach about 6 times, or 3.7 with pages of 2 KiB (both on paper), and leaves the
threads' index. It takes a new format, and changes the check that prevents duplicates.

## Other commands and requests

```sh
cargo test -p qmix --test operators time_newsroom -- --ignored --nocapture
```

It runs the program against real relays, with tips of 2,000 bytes. Each figure is one run in the test profile, at load averages of 40 to 180.

| Seconds | 500 tips | 500,000 tips, before | After |
|---|---|---|---|
| `fetch` without new tips, `thread`, `reply`, `dismiss`, the start of `serve` | 0.02 to 0.2 | 0.02 to 0.15 | 0.03 to 0.4 |
| `fetch` that prints all | 0.1 | 23 | 20 |
| `list`, `export`, `backup`, `restore` | 0.02 to 0.1 | 15, 22, 10, 4 | 15, 19, 16, 6 |
| The effects of deleting two tips: just after the start; later | 0.003 | **2.1**; 0.12 | 0.03; 0.001 |
| The list of conversations; the export of two tips | 0.001 | 0.08; 0.06 | 0.001; 0.001 |
| Status, a list of 50, a thread | under 0.02 | under 0.05 | under 0.07 |
| The first search for a text; a later one | 0.03 | 5.8; 0.18 | 9.9; 0.16 |
| Selecting all tips, if no other request has read them yet; later | 0.01 | 0.12 later | **3.4**; 0.13 |

The worst gap was that every selection read all tips, also for the question before a deletion. It now reads the selected ones. And the check for lost rows,
at each start of `serve` and after each `fetch`, read all tips while it held the connection that stores new ones. It now compares the table with its index in
chunks, from the first unprinted tip on, and counts all rows only after a difference.
