# A read error prevented the backup, or stored tips twice

**Found by** a model tester of the clients, who made the reads of one page fail with EIO.

| How it showed | Cause | Fix |
|---|---|---|
| `backup` wrote no file, and blamed its output. | The salvage ran only on a complete copy of the pages. | After a read error, it runs on a snapshot of the inbox itself. |
| After one `list` had met the error, the inbox had that page's tips twice. | SQLite reports EIO as damage, and the request for those tips stayed although they were intact. | Each follower, and each deletion, first cancels the requests for intact tips. |

**Cost.** Such a tip gets a new number and is printed again, marked. Cancelling alone could omit it, because `fetch` may have
passed it while it was unreadable. A tip that is unreadable until its download has started is still stored again, as a
damaged one is.

**Test.** `test_inbox_with_an_unreadable_page_has_a_backup`,
`tip_that_was_unreadable_for_a_time_is_printed_and_not_stored_twice`.
