# An old directory hid replies

**Found by** model testers of the source, operator and leads groups. With an old cache, or a slow or stale mirror,
`source replies` printed no reply and exited with 0.

**Cause.** The reader learned of a newer version only from the last batch of a reply cascade that it knew. A dead or
drained cascade makes no batch, and a directory without a reply cascade caused no request.

**Fix.** Each round first asks the exit members for their version, and fails without 2f+1 answers. After a failed round,
the source asks all mirrors and tries again with a newer version. The page takes "This tip line does not carry answers"
from a complete round too.

**Cost.** One more connection to each of seven members per round.

**Test.** `reply_reader_learns_of_a_new_reply_cascade_without_a_batch_that_names_it`.
