# Epoch archives at 5,000 tips/s

## Problem

An epoch then has 3 million packets, and its archive 96 MB. A restarted entry member read a week of them, 97 GB, before it was healthy. That
takes three minutes at 500 MB/s. A lookup, which anyone can request, verified about nine chunks of 256 KiB.

## Restart

"Healthy" tells operators that they may take the next member down. For a running member, it has always meant that each archive was intact
when the periodic pass last came by, up to 14 hours ago at this size. The read at the start adds protection against what happened while the
relay was down: a restored backup, an incomplete copy, or a long time on a shelf.

| Option | Outcome |
|---|---|
| Check only the headers and lengths | Rejected: a damaged restore would count as healthy. |
| Read a random sample | Rejected: it misses damage to one chunk. |
| Trust a marker of a clean stop | Rejected: it says nothing about the files after the stop, and a crash is the usual restart. |
| A record for each archive with its inode number, length and change time, valid for a day | Chosen. Any write, copy or restore changes those, and a failed read deletes the record. |

The member waits for the archives without a valid record. It then reads all at full speed, so damage below the file system, such as that
of a cloned failing disk, is found as soon as before. The member is healthy meanwhile, which is the one thing that changed. It counts as
recovering again once that pass finds damage.

The first version ran one job for each skipped archive. Those share a queue with inclusion queries, so a flood of queries could have delayed each
of 1,008 jobs by seconds. One job now skips them all.

Opening a store of 1,009 archives and checking their records took 63 to 90 ms, with warm caches, in the test profile. The files had an index
of the real size, but short chunks, which this step does not read. A whole relay with a week of archives was not restarted.

## Lookup

Hashes are uniform, so a hash is within about 900 positions of its expected one, in chunks of 8,192. The search starts there, probes half a
chunk further, and then bisects. Sources can skew their hashes by trial, which costs at most two more chunks than bisection alone.

In an archive of 3 million hashes, a lookup took 0.18 to 0.24 ms instead of 0.70 to 0.81, in three alternating rounds of 1,000.

## Not changed

Archiving holds the epoch's lists, their index and the merged copy at once: 228 MiB, for the seconds until the archive is stored.
