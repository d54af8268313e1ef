# A full disk or a lock kept every command from opening the inbox

- **Found by:** two model testers, independently.
- **How it showed:** `list`, `export`, `backup`, `serve` and `fetch` exited with 2 and "disk I/O error".
- **Cause:** Opening needed a new shared index and a write transaction, and each of its errors counted as bad input.
- **Fix:** Opening writes nothing. Without room for the index, the connection locks the file instead, until there is
  room. Errors that can pass exit with 1, and name a full disk.
- **Cost:** On a full disk, one command runs at a time.
- **Test:** `test_full_disk_leaves_the_tips_readable_and_is_not_bad_input`, `inbox_opens_while_another_process_writes`.
- **Other instances:** A checker found two, in `full-disk-blocks-conversion.md` and `full-disk-blocks-tip-deletion.md`.
