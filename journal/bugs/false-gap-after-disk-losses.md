# A new mailbox got a false gap after disk losses in turn

**Found.** A model tester of the exit group saw it in 2 of 5 runs.

**Cause.** The last certificate of each directory version proves which batches predate a mailbox, and was not refilled.
The fallback needed a local page of such a batch, and there is none if the bucket's floor has reached the last of them.

**Fix.** A store copies these certificates from each peer with the new operation `last-certificates`: after a start,
after it has lost its backlog, and every hour. It is incomplete until enough peers have answered.

**Cost.** One certificate for each directory version, from each peer, every hour.

**Tests.** `new_mailbox_gets_no_gap_after_disk_losses_in_turn`.
