# The inbox: search, the log, printing and keys

All figures are from test builds on a shared AMD EPYC at load averages of 40 to 110.

## The log showed each tip's batch

Each commit in the write-ahead log has new tips beside the cursor of their batch. Cursors in a separate file were rejected
on paper: an inbox that is copied back would meet newer cursors and skip tips, and the log's modification time would be that
of the last tip. The log is now truncated after each drain. Freed disk blocks are not overwritten.

Milliseconds per commit of 4,000 tips, with a truncation after every commit, which is the worst case. Old and new ran alternately.

| Version | Old | New |
|---|---|---|
| Truncation, and a checkpoint after 4,096 pages instead of 256 | 129, 124, 124 | 159, 153, 164 |
| Also a page cache of 64 MiB instead of 2 | 130, 116, 115 | 132, 132, 134 |

A commit of one tip went from 0.5 to 1.8 ms. A real drain truncates once for all its segments: 200,000 own tips took 10.9, 10.5
and 10.3 s before, and 10.0, 9.1 and 10.1 s after (`measure_drain_of_own_tips`).

## Search

| Option | Outcome |
|---|---|
| An FTS5 trigram index | Rejected on paper. It adds hundreds of index entries to each tip's commit, and would have to be encrypted too. |
| An inverted index in memory | Rejected on paper. Phrases of common words need the text anyway, and junk makes the vocabulary as large as the text. |
| A parallel scan of folded text in memory, in blocks of 1,024 tips | Chosen. One million tips (1 GB) take 152 to 167 ms on 4 threads, with exact counts. Loading takes 10 s. |

Triggers count the changes of each block, so a change by any process reloads only that block.

Through `serve` on 4 threads, with one million tips that all have a thread (one thread has 100,000) and 5,000 replies. Each cell is
the median and the maximum of nine HTTP requests in ms; for search, the range of five queries' medians.

| Inbox | Load average | 50 rows | 500 rows | Answered threads | Search |
|---|---|---|---|---|---|
| Plain; a binary search per match for answered threads | 490 | 60, 73 | 65, 83 | 153, 204 | 74 to 181, 231 |
| Encrypted; a merge instead | 100 | 28, 43 | 39, 47 | 75, 82 | 74 to 122, 157 |
| The same | 580 | 27, 35 | 37, 41 | 48, 66 | 57 to 139, 222 |
| The same | 310 | 23, 32 | 31, 33 | 62, 75 | 67 to 162, 196 |

Until Chromium has painted it, a search took 138 to 291 ms after the 200 ms that the page waits for further keys. Showing older tips
took 119 to 489 ms, then 92 to 375 with previews cut to 240 characters, and 96 to 227 with at most 150 new rows instead of 450
(the last three loads above). No run had an idle machine.

## Erasure

With SQLite 3.40, deleting 4,000 of 5,000 rows at random left parts of 3 to 10 of them in the file, despite `secure_delete`.
The bundled 3.55 left none in six runs, so no tombstones or `VACUUM` were added.

## Printing

Printing a tip and recording that cannot be atomic. `fetch` prints first, so that a kill repeats one tip and omits none. SIGINT and
SIGTERM wait for the record. After SIGKILL, the next run marks its first tip. Comparing the length of an output file was rejected on
paper: another writer to that file would cause a loss. An fsync per tip, against repeats after a power loss, was not tried.

## Threads and replies

The reply key is in a table of its own, and a tip has only its thread's number, so no export can contain the key. The tip's hash covers
that number, because a changed one would send a reply to another source. The price is two more random index entries per tip: 200,000
tips with distinct reply keys drained in 17.7, 21.0 and 38.5 s, and plain ones in 9.3, 10.7 and 14.0 s (alternately, load above 300).

- A reply is sealed once, when it is queued. A repost, even from a restored backup, is then the same reply to its reader.
- A file does not keep the order of posts, so a thread has one reply in flight. Each further reply waits one or two epochs.
- The inbox counts the quota itself, so the 17th reply is not posted. That count misses deleted replies, so one rejection by the exits also
  ends the period's posts.
- Deleting a thread's last tip also erases replies that were not posted. Posting them first was rejected: the deletion would not erase.
- Drafts are kept only in the tab's memory, because browser storage would bypass the passphrase.

## Two races that browser tests found

The poll awaited requests without a timeout, so a suspension during one froze the badge. It now awaits only the status.
Another inbox's acknowledgement was reported on every check until an own one replaced it, so an early dismissal did not last.

## Key replacement

One download could open entries with every key, but a run with only the old key would then move the shared cursor past the new
key's tips. Each key has its own cursors and follower instead. The price is a second download until the old key is retired.

## The passphrase

SQLCipher would also hide lengths and read states, but it would replace SQLite in the relays and need OpenSSL. It was not
tried. The inbox encrypts each tip instead, and blinds the hashes, with which a guessed tip could be confirmed.
