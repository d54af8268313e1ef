# Large packets

## Problem

A tip of over 2 KB left in up to nine parts, in different batches. That hides its author only while every open page
sends in every batch, which ends at about 600 pages per cascade. Beyond that the page held such a tip until its user
accepted the risk, and at an interval of 120 s nine parts took over 18 minutes.

## The packet

| Option | What changes | Verdict |
|---|---|---|
| One long bucket entry | The entry length becomes a variable in the index, pages, archives, the spool, the inbox and the outbox. Newsrooms of 0.4 cannot read it, and a custodian would serve two lengths. | Not built |
| Several ordinary bodies under one element | Only lengths between the gateway and the exit's last layer. The exit outputs ordinary entries, and the inbox joins the parts as before. | Chosen |

The second costs 296 bytes per part, so 16,384 bytes need 19,302. It has two rules that are easy to miss:

- All entries get the first body's bucket, also those of derived cover. Otherwise a tip would be the only source of 15
  entries in one bucket.
- The other selectors are uniform. The last layer's holders see them, and 15 selectors in one range would mark a tip.

The first version sorted the exit's entries singly. That scattered a packet's parts over the bucket's pages, so they are
now sorted as whole packets. A change that made the reader wait for a whole batch was removed again: `fetch` and the
library's follower already withhold an incomplete tip.

## When a page sends

A large cascade takes 30 packets/s. With 500,000 pages, each may send one every 9 hours.

| Option | Delay of a tip | What an observer of the link learns |
|---|---|---|
| The tip replaces the next large cover packet | 90 s to days | Nothing |
| Regular cover, and the tip at once | None | The packet is off the schedule, so it is a tip |
| Poisson cover, and the tip at once (chosen) | None | Only the count: n uploads where λ are expected multiply the odds by n/λ |

A refused tip is not retried early, since cover is not, and whoever blocks one connection could test for the retry.
Retrying cover too would make every page poll a dead cascade, and flood it when it returns. So a refused tip falls back
to parts.

An overload of the large cascade does not lengthen the page interval. Otherwise 40 packets/s would slow every page.

## Relays

- Batches are 25 s apart, so that an epoch's last one is within 30 s too.
- Blocks and chunks keep their size in bytes, so no message limit changes.
- The admission controller aims at 30 s, which a wait of 25 s always misses. The cascade has a fixed rate instead, and
  refuses while three batches are undelivered. That also bounds its memory.
- A stamp in proportion to the size would take 30 s, and a challenge lasts 10 s. It takes three times the work. Outbidding
  the sources is therefore about 30 times cheaper than at a standard cascade, which is why tips fall back to parts.

## Measurements

All are from one shared 32-core machine, with the optimized development profile.

| `byzantine/large-packets.toml` | Saved of 1,494 | Lost | Slowest tip | Most memory |
|---|---|---|---|---|
| Other work took 48% of the processors | 1,494 | 0 | 51 s | 0.95 GB |
| It took 92%, and a batch waited 68 s for cores | 957 | 0 | 178 s | 1.28 GB |

The second run failed. Without a controller, a starved cascade refuses tips but delivers the saved ones late.

`trace --members 0,1 --large-packets 32768 --tips 100 --min-batch-size 100` linked 2.3 tips per pair, against 2.2 by chance,
and all 100 with any three members.

The standard path, with the packet size as a constant and as a run-time value:

| Measurement | Constant | Run-time value |
|---|---|---|
| `bench peel` in µs, three alternating runs | 16.7 to 19.4 | 19.3 to 21.3 |
| The same, median of six simultaneous runs | 16.4 (13.9 to 17.9) | 16.4 (15.3 to 18.2) |
| CPU seconds of `simulate --seeds 0..12`, three runs | 9.8 to 9.9 | 9.4 to 10.2 |

The noise would hide a difference of 10%. The CPU time of real relays was not compared.

## Not built

Packets of megabytes need columns that pass through a group one after another, uploads that are spooled to disk, and
attachments in the inbox. Sizes above 32 KiB are refused.
