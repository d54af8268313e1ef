# A full disk or a lock kept every command from opening the inbox

- **Found by:** two model testers, independently.
- **How it showed:** `list`, `export`, `backup`, `serve` and `fetch` exited with 2 and "disk I/O error".
- **Cause:** Opening needed a new shared index and a write transaction, and each of its errors counted as bad input.
- **Fix:** Opening writes nothing. Without room for the index, the connection locks the file instead, until there is
  room. Errors that can pass exit with 1, and name a full disk.
- **Cost:** On a full disk, one command runs at a time.
- **Test:** `test_full_disk_leaves_the_tips_readable_and_is_not_bad_input`, `inbox_opens_while_another_process_writes`.
- **Open:** A checker found two remaining cases, for which no fix was tried. An inbox of an earlier format needs room for
  its conversion (`test_known_issue_inbox_of_an_earlier_format_does_not_open_on_a_full_disk`). A deletion needs room in
  the log (`test_known_issue_tip_cannot_be_deleted_on_a_full_disk`).
