# The bucket store

## Problem

At the peak an exit member writes 42 MB/s of entries to a disk of 8 GB and 190 MB/s. With 10% of the
newsrooms offline and 8 mailboxes to a bucket, 57% of the buckets are unacknowledged, so every batch has
some data that must stay. The options below were compared on paper.

## Layout

- *One file per bucket, appended to.* 500 fsyncs for each batch, on the path to the certificate.
- *One file per batch, with holes punched for acknowledged buckets.* A quiet batch has about 4 KB per bucket,
  which is one block, and a newsroom that is absent for a month keeps 650,000 files.
- *Everything in a database.* Each byte passes through a B-tree although nearly all are deleted within seconds.
- *Chosen: one file per batch, and after 30 s only the unacknowledged pages move to SQLite.* The normal path
  is one sequential write and an unlink. An absent newsroom costs a second write of its own bucket, and a
  third if that exceeds the quota.

Each page carries its certificate and Merkle path, about 0.6 KB. That is wasteful for a nearly empty bucket,
but a page is then the same value in the backlog, in the archive, on the wire and in a refill.

## Refill

The first plan fetched whole batches from peers. Peers have those for 30 s only, so a second mechanism by
bucket was needed anyway. Only that one exists: a store runs the newsroom's reader. It waits 10 to 20 s first,
in which most gaps are acknowledged and need no download.

A signer may hold an output whose certificate only a non-signer has. Neither half is dropped until the store
has the batch's pages from elsewhere, and `sync` joins them.

## Skipping deleted batches

A new mailbox starts at batch 1, which is long deleted. Signed acknowledgements cannot prove that: the new
mailbox has signed none, and the client does not have old directories. So a skip takes f+1 answers.

## A late directory

A member that does not know a new mailbox would delete its tips once the old mailboxes acknowledge. A grace
period is a guess about mirrors, and a version inside the entry would be chosen by the attacker and would mark
the sender. The batch certificate now names a directory version, and sources wait for an epoch that names the
mailbox's. The price is that a new mailbox opens up to two epochs later.

## Acknowledgements

Sending each to all 7 members takes 7,000 requests a second at 4,000 newsrooms. One request every 4 s to the
next member in turn, with members pulling from each other, takes 1,000. A store commits them with its floors
every 2 s.

## A damaged database

A relay stopped if `backlog.sqlite` did not open. Now any statement that reports damage renames the file, and
the refill starts over. `PRAGMA quick_check` at the start was rejected on paper: it reads the whole backlog,
and misses later damage. So was deleting the old file after the refill: with no honest peer in reach, a refill
looks complete.

## Orphaned archive objects

The archive's index is in the backlog, so a lost backlog left its objects in the archive for ever. An object's name
has its bucket and last batch, so an hourly listing now deletes those below the floor, without the index. Rebuilding the
index from the listing was rejected on paper: the names lack the page counts, so it would have to download every object.
