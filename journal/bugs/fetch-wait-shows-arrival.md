# Open: `fetch --wait` shows the relays when a tip arrives

- **Found by:** earlier model reviews, which recorded it as a limit.
- **How it shows:** The command disconnects at its first tip, and otherwise at the end of the wait.
- **Cause:** That is the option's documented meaning, on which scripts rely.
- **Attempt:** `fetch` printed each tip at once and stayed for the whole time. That ended the leak, and the test's
  `--wait=120` with a waiting tip took 2 minutes. So `fetch --wait 3600 && notify` would report a tip an hour late. The change
  was dropped.
- **Why no fix is possible:** Take two runs whose buckets differ only in whether one entry is for this mailbox. The option
  requires that one ends at that entry and that the other goes on. A process that ends closes its connections, which the relays
  see. So another process would have to keep them until the deadline, and serve the script's next `fetch` without a new
  connection. That program is `serve`. `directory-views.md`, one directory up, has two more options.
- **Default:** Without the option, `fetch` opens no entry until it has disconnected.
- **Test:** `test_known_issue_fetch_with_wait_disconnects_at_its_first_tip`.
