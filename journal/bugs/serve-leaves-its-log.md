# `serve` left its log after SIGTERM, and `restore` then refused

- **Found by:** a model developer, in one run of a script on a loaded machine.
- **How it showed:** `<inbox>-wal` remained after `serve` had ended. After the inbox was removed, `restore` said that the log
  "already exists".
- **Cause:** SQLite removes the log when its connection closes, which took the drop of the last handle. The process ends
  without waiting for its other threads, and some of them have handles. `restore` also refused an empty log, which is what a
  kill normally leaves.
- **Fix:** `serve` and `fetch` close the connection before they end. `restore` removes an empty log. It still refuses any
  other, and now says what to do: that log may have the last commits of an inbox that was moved without it.
- **Cost:** None measured.
- **Test:** `closed_inbox_leaves_no_log_although_another_handle_exists`,
  `restore_removes_the_log_of_a_lost_inbox_only_if_that_is_empty`,
  `test_terminated_serve_leaves_no_log_although_a_thread_still_uses_the_inbox`.
- **Other instances:** A signal ends `fetch` without closing, since that could wait for a lock. It leaves what a kill leaves.
