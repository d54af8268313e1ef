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

## Erasure

With SQLite 3.40, deleting 4,000 of 5,000 rows at random left parts of 3 to 10 of them in the file, despite `secure_delete`.
The bundled 3.55 left none in six runs, so no tombstones or `VACUUM` were added.

## Printing

Printing a tip and recording that cannot be atomic. `fetch` prints first, so that a kill repeats one tip and omits none.

## Key replacement

One download could open entries with every key, but a run with only the old key would then move the shared cursor past the new
key's tips. Each key has its own cursors and follower instead. The price is a second download until the old key is retired.

## The passphrase

SQLCipher would also hide lengths and read states, but it would replace SQLite in the relays and need OpenSSL. It was not
tried. The inbox encrypts each tip instead, and blinds the hashes, with which a guessed tip could be confirmed.
