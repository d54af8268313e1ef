# Open: `fetch --wait` shows the relays when a tip arrives

- **Found by:** earlier model reviews, which recorded it as a limit.
- **How it shows:** The command disconnects at its first tip, and otherwise at the end of the wait.
- **Cause:** That is the option's documented meaning, on which scripts rely.
- **Why no fix is possible:** A process that ends at its first tip closes its connections then. One that stays for the
  whole time no longer has that meaning. A background process could keep the connections, but a script's next `fetch`
  then connects at the time of the tip, and it must connect to learn that it has caught up, unless the background
  process does that for it. That program is `serve`. `directory-views.md`, one directory up, has two more options.
- **Default:** Without the option, `fetch` opens no entry until it has disconnected.
- **Test:** `test_known_issue_fetch_with_wait_disconnects_at_its_first_tip`.
- **Check:** A second model developer confirmed the argument. Printing the tip at once and staying for the whole time
  would satisfy "up to this long", but `fetch --wait 3600 && notify` would then report a tip an hour late.
