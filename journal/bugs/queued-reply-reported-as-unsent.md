# The page said "The reply was not sent" about a queued reply

- **Found by:** a model tester of the clients.
- **How it showed:** On a nearly full disk, 2 of 21 replies got status 500 and were published.
- **Cause:** The error of emptying the log counted as that of the commit before it.
- **Fix:** Emptying the log returns no error, and is repeated by the next change.
- **Test:** `test_reply_that_only_the_log_has_room_for_is_reported_as_queued`.
- **Other instances:** Opening, restoring, draining and printing had the same ending. A deletion whose erasure fails now
  says that it is done.
