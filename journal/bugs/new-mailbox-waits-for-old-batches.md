# A new mailbox waited for batches that predate it

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After an upgrade from 0.1 with two exit members down, the others could not say whether the oldest
  batches were deleted. A new mailbox, which needs none of them, received no tip.
- **Cause:** A reader asked for its mailbox's opening only after an answer for batch 1.
- **Fix:** It also asks after 5 s without that answer.
- **Test:** `new_mailbox_does_not_wait_for_batches_that_predate_it`.
- **Other instances:** The converted inboxes of that run waited in their rescan. See `new-tips-wait-for-rescan.md`.
