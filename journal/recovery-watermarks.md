# Detecting a stale disk

## Problem

A member with an old disk must abstain from everything that it may have signed: votes, reports, lane heights, cover
and acceptances. A watermark per kind of signature would put recovery logic in every module.

## Choice

One log index counts the member's writes. At the end of each poll, one function increments it, if the poll wrote
anything, and inserts the signed watermark ahead of the messages that wait for that write. No module knows of it.

- Peers do not verify watermarks. One goes back only to its signer, which verifies it, so a cheater can only spoil its
  own. That saves n−1 verifications per write.
- Every start adds 2^36 to the index. Otherwise a cheater could withhold a high watermark during one check and present
  it at the next start, against a disk that is then intact.
- The proof of the open batch is any 2f+1 commit votes. A decision proper would need the leader schedule and the coin
  keys, which a wiped member lacks. The price is that a cheater can add one batch of abstention.

## Failures

- The original argument assumed that a member that opened batch c can show the decision of c−1. A member that installed
  a checkpoint cannot, so B could be too low. It now votes only once a peer's `Status` has supplied that proof.
- The check wrote its own record, in the same poll as the first watermark but after it, and so overwrote the
  incremented index. A second restart before the next write made an intact member abstain. The scripted tests missed it,
  because they wrote a record in between; 9 of the simulator's first 100 seeds found it. Only the watermark function
  writes the record now.
