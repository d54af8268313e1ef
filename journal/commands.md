# Time of the user commands

## Problem

Most commands had been timed on small inputs only. Each was timed on a small and a large one, to find the worst.

## Method

Four pinned cores of a shared AMD EPYC machine whose load average was 27 to 103, with a warm page cache.
Standard output went to `/dev/null`.

| Input | Small | Large |
|---|---|---|
| Directory | 21 relays, 16 mailboxes | 1,008 relays, 4,000 mailboxes (610 KB) |
| Inbox, 2,048 bytes of Markdown per tip | 10 tips | 300,000 tips (1.25 GB) |
| Inbox, 2,048 random bytes per tip | | 50,000 tips |

For `send` and `fetch` on the large directory, only the 21 relays of the one active cascade ran. The other 47
cascades were on standby, and their public ports accepted and closed each connection. So the figure for
`fetch` is its time until it has contacted every exit group. A whole fetch from 48 cascades was not timed.

## Before the changes

Release build, in seconds. One run each, except for the ranges, which are six.

| Command | Small | Large | Random bytes |
|---|---|---|---|
| `authority build` | 0.045 | 1.16 | |
| `authority sign` | 0.022 | 0.44 | |
| `authority publish` | 0.009 | 0.018 | |
| `authority mailbox retire` | 0.007 | 0.019; 0.41 with 1,000 files in `versions/` | |
| `source send`, to the receipt | 0.14 | 0.12 to 0.14 | |
| `newsroom fetch`, start-up | | 0.08 to 0.13 | |
| `newsroom list` | 0.008 | 4.8 | 5.1 |
| `newsroom list --json` | 0.005 | 2.0 | 0.37 |
| `newsroom export` (CSV) | 0.008 | 9.4 | 8.5 |
| `newsroom backup` | 0.019 | 3.2 | |
| `newsroom restore` | 0.019 | 4.3 | |

Formatting was the worst cost, and it was bound by the CPU. Anyone can send random bytes, which cost five to
six times as much per tip as text.

## Changes

Three alternating runs of each build, in seconds. These are **dev-profile** builds (`opt-level = 1`), which
were up to 1.8 times slower than the release build above. The gains in a release build were not measured.

| Change | Command, large input | Before | After |
|---|---|---|---|
| Check descriptors in parallel | `build` | 1.59, 1.57, 1.40 | 0.56, 0.41, 0.50 |
| Copy text in runs; no allocation per escape | `list` | 8.3, 7.9, 7.0 | 4.0, 3.7, 4.3 |
| | `list`, random bytes | 7.4, 6.2, 6.8 | 2.3, 2.5, 3.5 |
| | `export` | 17.3, 13.2, 14.7 | 10.9, 11.0, 12.1 |
| | `export`, random bytes | 10.2, 9.8, 12.2 | 6.6, 6.8, 9.7 |
| Then quote CSV cells in runs | `export` | 10.9, 11.0, 12.1 | 5.7, 6.0, 7.2 |
| | `export`, random bytes | 6.6, 6.8, 9.7 | 3.6, 3.5, 4.9 |
| Write JSON lines without escaping base64 | `list --json` | 2.2, 2.1, 1.8 | 1.6, 1.0, 1.3 |

The text, JSON and CSV output of both large inboxes has the same checksum as before. No authority or inbox
command used more than 22 MiB.

## Not changed

- **Catch-up on one million entries**, with the tests of [bucket-reader.md](bucket-reader.md), one run each:

  | Batches | No delay | 600 ms |
  |---|---|---|
  | 100 of 10,000 | 16.7 s | 20.1 s |
  | 20,000 of 50 | 18.0 s | 47.3 s |

- **Every edit reads all published versions**, so that no cascade identifier is reused. That is 0.4 ms per
  version, which does not justify a counter that could disagree with them.
- **A full-length tip takes 4.2 KB in the inbox**, because only one fits in a 4 KiB SQLite page. Larger pages
  should shorten `backup` and `restore`, but each new tip also rewrites a random page of the hash table. They
  were not tried.

## Release 0.1.0

Seconds on four cores of a busy machine. Small is 21 relays and 16 mailboxes, or 10 stored tips. Large is 1,008
relays and 4,000 mailboxes in the directory, or 300,000 tips.

| Command | Small | Large |
|---|---|---|
| `qmix authority build` / `sign` / `publish` | 0.05 / 0.02 / 0.01 | 1.2 / 0.44 / 0.02 |
| `qmix source send`, no link delay | 0.14 | 0.14 |
| `qmix newsroom list` / `export` | 0.01 / 0.01 | 4.8 / 9.4 |
| `qmix newsroom backup` / `restore` | 0.02 / 0.02 | 3.2 / 4.3 |
| `qmix status`, with all relays running on one 32-core machine | 0.07 | 2.0 to 3.0 |

A newsroom that is 1 million entries behind catches up in 21 to 25 s without delay, and in 26 to 59 s at a
round trip of 600 ms, for 100 to 20,000 batches (test build, 4 cores).

A restarted relay rebuilds the replay filter of a full epoch (16 million hashes) in 2.5 to 2.9 s, apart
from reading it (`cargo run --release --example filter_benchmark`).
