# How a newsroom downloads

## Problem

The busiest bucket gets 16 MB/s, round trips take up to 600 ms, and two members may stall or lie. A newsroom
that was offline may be a million entries behind.

## Finding a member that withholds

A silent long poll looks the same as an idle cascade. Long-polling f+1 members for pages would triple the exit's
egress. Instead, each process watches f+1 members for certificates, and a reader's timer starts when the batch
is known to exist.

## Catch-up

One million entries (2.1 GB, an eighth of them the newsroom's own), from the `measure_catch_up` tests in the
test profile with `RAYON_NUM_THREADS=4`. The delay is a sleep before each reply, so TCP's windows play no
part. Each cell is one run on a shared 32-core machine with a load average of 100 to 400, so only the
delayed column, which latency bounds, says much.

| Version | Batches | No delay | 600 ms |
|---|---|---|---|
| 35ea82d: one request for first pages, 64 for the others | 20,000 of 50 | 32.6 s | 714.7 s |
| bc6637c and its follow-up: up to 24 ranges of first pages at once | 20,000 of 50 | 16.7 s | 51.2 s |
| 35ea82d | 100 of 10,000 | 32.3 s | 49.0 s |
| 42602de: ranges, and 160 requests for the other pages | 100 of 10,000 | 12.9 s | 22.2 s |

The worst cost was 2 MiB per round trip for small batches. What remains there is one BLS verification per
batch. A hash chain in the certificates would let one verification cover a whole reply; it was not built.

## Wrong guesses

- *A fixed 1.5 s before asking a second member.* Between machines, the busiest buckets' newsrooms fell 25 s
  behind at 10,000 tips/s. A cold connection needs three or more round trips per megabyte, which exceeds that
  delay, and the request that loses is closed with its connection. The delay now follows the measured median,
  connections open with a large receive window, and more pages are in flight. These changed together, so their
  separate gains are unknown, and the share of the hedge in that lag is inferred, not measured.
- *Demoting every member that was slow.* Congestion then demotes all of them. A cap of f let honest members
  push a stalled one out of the demoted set. Now the f+1 members that served last always stay in use.
- *Counting verification as latency.* A busy processor then causes more requests, and so more work.

## One delay past two stalling members

The reader asked one further member per hedge delay, so two stalling members cost two delays for the first page and two
more for the others, each with a cold connection. Demotions with doubling periods, a rotation rule and three assumed
latencies limited how often that happened.

| Option | Result |
|---|---|
| Poll f+1 members for pages | Rejected on paper. At 10,000 tips/s and 8 newsrooms per bucket, an exit would send 72 MB/s instead of 24. |
| The same, only for pages under 32 KB | Rejected on paper. The busiest bucket sets the worst latency, and cover alone would add 27 Mbit/s per exit. |
| Chosen: poll one for pages and f for the certificate, then ask those f at once | One delay, on connections that the certificate polls have just left open. |

Each member now has one number: its last latency, or the age of its oldest unanswered request. Counting unanswered
requests replaced the assumed latencies, because a cold or slow link raises all members' numbers as time passes. A request
that loses is no longer cancelled, which kept connections cold.

A current reader also polls for as many pages of the next batch as the last one had. In
`measure_delivery_past_stalling_members` (24 pages, requests delayed by 600 ms, no TCP effects, one run), the first batch,
which nothing requests in advance, took 0.63 s, and the later ones 0.01 s. When two members began to stall, two batches
took 1.91 s each, and the rest 0.01 s again. A real link adds half a round trip to all of these.

## Slow start

Between machines at 5,000 tips/s, ordinary buckets took 0.6 s from the exit's certificate, and the busiest 2.5 to 5 s.
The same times appeared on one machine with no faults and no inbox: real TCP through a TUN device that delays packets
for round trips of 100 to 600 ms, and 24 batches with that run's sizes and gaps. With HTTP/1.1, each page needed a
connection of its own. 500 readers had about 1,500, and most had only ever carried small replies, so a full page took about
six round trips.

Seconds until the last reader has a batch, as the mean of the 24 batches, one run each unless two are given:

| Version | Only the busiest bucket | 500 buckets in one process |
|---|---|---|
| A pool of HTTP/1.1 connections | 1.80 | 2.84 |
| One HTTP/2 connection per member | 0.84 | 1.02; 1.10 |
| And twice as many pages requested in advance | 0.98; 0.87 | 0.92; 0.92 |

The first six batches, in which the load grows 19-fold, still take up to 3.6 s, and vary most between runs. After them, the
busiest bucket's slowest batch took 3.1 s, 1.3 s and 0.7 s in the first run of the three versions.

In one run between machines, with opening and storing, the slowest inbox of batches 2 to 15 then took 1.2 to 2.6 s, against
2.1 to 5.2 s before. A backlog of 89,000 tips that left the exit within 3 s took over 10 s. Each client machine received about
twice the necessary bytes, presumably hedged pages. Cancelling the requests that lose might save some, and was not tried.

## The farthest member

A batch three times as large as the last one still took 2 to 3 s between machines. Round-robin gave the member at 600 ms as
many pages as the one at 100 ms, a third of the pages were not requested in advance, and in the lab the busiest newsroom
shared its TCP windows with 499 others.

A page now goes to the member with the lowest `(round trip + 100 ms) * (1 + requests / 8)`, since 8 pages fill a window
of 4 MiB. The round trip comes from the certificate probes. Page latencies were rejected on paper as the weight: they
depend on the last assignment, so the load would oscillate. Four times as many pages are requested in advance.

Seconds until one reader has 13 MB after batches of 4.3 MB, with real TCP through a delaying TUN device, no faults and no
inbox. Each cell lists the large batches of one run, on a machine with a load average above 150. "Shared" adds 99 readers
of smaller buckets on the same connections.

| Version | 100 to 600 ms | Shared | All 600 ms | Shared |
|---|---|---|---|---|
| Equal weights, twice as many pages in advance | 1.48, 1.47 | 2.07, 2.15 | 2.06, 1.84 | 1.82, 1.22 |
| Nearest first, four times as many | 1.02, 0.46 | 0.46, 0.65 | 1.05, 2.11 | 1.72, 1.21 |
| And the current batch's requests do not count for the next | 0.67, 0.37, 0.44 | 0.85, 0.58, 0.61 | 1.51, 0.74, 0.64 | 2.07, 1.57, 1.14 |

Only the second cell of the first row downloaded any page twice (4 of 105). The first large batch on a connection is the
slowest, because BBR paces it from the rate of the smaller ones. The MTU was 60,000 bytes, as between machines.

Between machines under `stall` at 3,000 tips/s, the slowest inbox of a batch of 12,000 tips took 3.2 s in two runs without these
changes, and 2.0, 2.7 and 2.9 s with the second row. Other code differed too. In the two slower runs the busiest bucket took 2.0 and 2.2 s,
and the slowest were medium buckets, which polled a random member. Any page above 64 KiB now moves the poll to the nearest member.
Locally, a page and a half then took 0.10 s, against 0.48 s from the member at 600 ms.

The price is that two near members can delay more pages. When the two nearest began to stall just at the large batch, it took
3.4 and 3.7 s, because every late page went to the same two others. Choosing those when the page is late gave 2.8 and 3.1 s.
With all members at 600 ms it gave no gain for that batch (3.5 and 3.6 s before, 3.7 and 4.0 s after), and 0.6 s instead of 2.4 s for the next.

## An even load

Nearest-first made one member the bottleneck. On 1 Gbit/s links the exit group collapsed at 4,000 tips/s while the
other groups held. A page that was slow because its member was busy was also requested from two more, and no request
was cancelled.

`measure_bytes_per_member` has 96 readers of 12 skewed buckets, which need 577 MB for 8 batches. Its members sleep 100 to
600 ms before a reply, and then 2 s more before a page. One run each, at a load average of 40 to 55:

| Version | MB per member | Total | With 2 s more | Total |
|---|---|---|---|---|
| Nearest first | 430, 102, 13, 9, 7, 9, 4 | 574 | 320, 143, 81, 135, 90, 71, 25 | 865 |
| A random order per reader, and cancelled hedges | 88, 68, 85, 109, 92, 70, 63 | 575 | 82, 81, 81, 83, 92, 90, 65 | 574 |

The order explains the left half. Cancellation and the new hedge delay went in together, so their shares of the right
half are unknown. These members hold back a whole reply, so a cancelled one costs nothing; a real uplink will have sent
a part. The price is the latency that nearest-first had gained, about 1 s for a batch that triples; it was not measured
again.

The lab cannot show this on one machine, where clients' connections have no delay. With 4,000 newsrooms at 500 tips/s for
20 s, members sent 39 to 49 MB before and 33 to 50 MB after, and 308 MB in both runs.

With the relay's uplink scheduler, one group and 400 newsrooms at 900 tips/s for 20 s, the newsrooms downloaded 429 MB on
unlimited links and 493 MB on links of 200 Mbit/s (one run each, at a load average above 200). So a saturated uplink
still causes about 15% of duplicates: connections share it in turns, and a hedge has sent a part when it is cancelled.

With packet format 2, 12 newsrooms and 2 tips/s for 60 s, a newsroom downloaded 0.82 GB a day, and at most 0.87. The lab
has no open source pages; 200 of them would add 0.29 GB (arithmetic).

The hedge delay was 1.25 s plus 1.5 times the third-lowest latency. A reader of one page per batch measures one member,
so that stayed 0 however busy the group was, and the empty replies to prefetched pages lowered it too. It is now twice
the third-highest latency of pages, or twice the median with unanswered requests, and at least 1.25 s. The third-highest
with unanswered requests was rejected on paper: three stalled members would suspend the hedge until the 60 s timeout.

Requests per minute of one newsroom that follows one cascade with a batch every 1.5 s (arithmetic):

| | Before | After |
|---|---|---|
| Long polls | 120 | 120 |
| Acknowledgements, with the query before each | 30, to all 7 members | 30, to the 3 polled ones |
| Probes | 42, and up to 60 per dead member | 0 while batches arrive |
| New TLS connections for the directory's version | 14 | 6 |
| Open connections | 7 | 3 |

## Counting the hedge

The delivery bound omitted the hedge. Without a timeout, a reader needs redundant replies:

| Option | Result |
|---|---|
| Pages from f+1 members | Rejected on paper: three times the bytes at the group that collapses first, and over 2 GB a quiet day. |
| A 5-of-7 erasure code of each page | Rejected on paper. It takes 1.4 times the bytes, which is what five honest members send anyway. But it takes 7 requests per batch instead of 3, every member reads and encodes every page, and with two faults the busiest honest member sets the pace. It remains the way to remove the wait. |
| Chosen: count it | The worst case rises from 28.3 to 29.5 s. The simulator adds 1.25 s to every tip of a scenario with a fault in the exit group. |

## Timing

Committing tips takes an fsync, and discarding other mailboxes' entries does not. A request or an
acknowledgement sent right after the commit would show the difference. Downloads therefore run up to 128 MiB
ahead of the inbox, and acknowledgements lag by a fixed interval. The difference still showed when the inbox
was the bottleneck of a long catch-up, which led to [the spool](newsroom-spool.md).
