# Keeping acknowledged batches, and proving gaps

## Problem

Exits deleted a batch seconds after its acknowledgement. A restored backup, a lost spool or a mistyped `--store` then
lost tips, and the client could not tell that from the deleted history before a new mailbox. The options below were
compared on paper.

## Where the data stays

- *Lower the deletion floors by 7 days.* Every byte would pass through SQLite, 21 MB/s at 10,000 tips/s, and freeing
  space would need a vacuum.
- *Keep only the output files.* That costs a rename, and an unlink frees the space. But a newsroom that returns after
  8 days and then loses its spool would get nothing.
- *Chosen: both, with one time horizon.* Files are renamed. Pages that reached the backlog anyway stay there from their
  acknowledgement. Lack of space deletes the oldest files, which moves the horizon for the pages too. The price is a
  second copy of an absent newsroom's bucket while there is space.

A reserve of a quarter of the disk would switch retention off on a large disk that is 80% full. Retained files instead
stay smaller than the free space beyond 4 GiB, so they shrink as anything else grows.

## Gaps

Members now delete at different times, so f+1 claims of deletion would let two cheaters and one member without space
hide a batch that four others keep. A newsroom needs 2f+1 claims. Skipping to the lowest claim would find a batch
that only one member keeps, but would let a cheater advance the reader one batch per round trip.

The mailbox's own acknowledgement cannot prove a gap, since it covers the batches before the mailbox too. A batch
certificate names a directory version, so each store keeps the last certificate of each version. A cheater cannot forge
a later one, and of any 2f+1 answers one is from an honest signer of the last.

## Removing a cascade

`cascade remove` waited until every newsroom had fetched, and took the highest batch number that any entry member claimed.

- *Keep the old exit group as a store.* Each replaced member would be a permanent fault of the old data.
- *Feed the old entries into the new cascade.* They would need new certificates, and newsrooms new cursors.
- *Chosen: the successor's exit group serves the old pages.* Pages carry their certificates, and a new member is
  a member with an empty disk, so the existing refill moves the data. The directory keeps the old identities.

The last batch is now the (2f+1)-th lowest claim. Any 2f+1 drained members include an honest one that has decided
a given tip's batch, so a higher claim is never needed.
