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

A list without a search text now walks back from its position. The page reads through a second connection, since a commit holds the
first for up to half a second.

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
