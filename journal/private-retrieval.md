# Private retrieval of replies

## Problem

Every page downloaded all replies at each start: 58 MB at 4,000 replies a day, and 917 MB with all quotas used. That
download is why a newsroom had 16 replies a day. The targets are a million live replies, 200 a second, 10,000 a day for
each newsroom, and a check under 1 MB and 5 s, 100 times a second on 4 cores.

## Options

All but the kernels were compared on paper.

| Question | Option | Outcome |
|---|---|---|
| Where a reply is | An index by tag, and then the append-only log | Rejected. A thread's replies are in different rows, so a check needs a fixed number of full scans, and has the time for one. |
| | One table for each day, without rebuilds | Rejected. 15 tables cost √15 times the bytes. |
| | Rows packed full, with a list of their boundaries | Rejected. The list is 16 to 128 KB more, and up to four round trips. |
| | Hashed rows of a fixed length | Rejected. They overflow, or half of the scan is padding. |
| | Hashed rows of any length, padded only in the answer | Built. The table is an index into the files, so a rebuild copies no reply. |
| The field | GF(256), with GFNI | A prototype in C took 9 to 10 ms per query in batches of 16, and 19 to 29 ms with AVX2. It needs `unsafe` code for each processor. |
| | GF(16) | Built. The query is half as long, and rows with equal factors are added first, so the scan is only XOR in safe Rust. It took 26 ms in batches of 32, 32 to 35 ms in 16 and 230 ms alone, on a million scattered blocks and a busy Xeon. |
| The root | A certificate | Rejected. Honest members can differ in their expiry epoch, so five signatures may never meet. |
| | f+1 members list it, for the certified head | Built. The rule that adopts an expiry epoch leaves three honest members on one value. Three cheaters can vouch for a false root, but they can already hide a file. |
| The salt | Drawn after the replies are fixed | Rejected. A member that refills has only the files, whose headers have no such value. |
| | The head's digest, with the best of 8 hash functions | Built. A lone newsroom can search for a digest, but must lengthen a row under all 8, and a long row only costs bytes. |
| The tag | A new field of 16 bytes | Rejected. It changes the signed bytes, so no program of 0.4 would read a reply. |
| | The unused half of `unix_seconds` | Built. Stored files are valid as they are. |
| Replaced keys | A check for each key | Rejected. The number of checks would show the newsroom. |
| | A section for each of four keys | Built. Each is scanned once, and an empty one costs nothing. |
| The quota | 10,000 for everyone | Rejected. 4,000 newsrooms could store 560 million replies. |
| | Evict the largest newsroom's replies | Rejected. It breaks the 14 days. |
| | A share of the unused room, above 16 | Built. It depends only on files that no member may delete. |

## Review

Another model attacked the design before it was built.

| Finding | Answer |
|---|---|
| A dummy check per epoch from 2 million pages is 3,300 a second. | The interval grows with the network's page interval. |
| A source can choose a reply key with another thread's tag, and replies to it displace that thread's. | The newsroom holds such a reply and reports it. |
| Omitted replies must not be silent. | The row marks the oldest reply that it keeps. |
| Replies without a tag can exceed 1 MB. | Stated as a limit. A large log takes no new ones. |

## What failed

- The first check asked for no row of replies without a tag, which a test with a large table found.
- With two tables for one head, a source chose the older, and showed an expired reply.
- A mutation that trusts a table with f votes passed every test, because the true table had more. A test now has honest
  members without a table. Mutations that ignore a row's padding, or lower the shares' degree, each failed their test.

[Replies at a million](replies-at-a-million.md) continues this entry.
