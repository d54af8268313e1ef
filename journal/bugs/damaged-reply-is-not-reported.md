# A damaged reply was silently never posted

- **Found by:** a model tester of the clients, by reading.
- **How it showed:** A queued reply whose record was damaged no longer counted as pending. Only its thread showed that.
- **Cause:** The report at the end of `fetch` and `serve` counted only the replies that a later round can post.
- **Fix:** It names each damaged reply. The text has no second copy, so its author must write it again.
- **Test:** `test_fetch_reports_a_damaged_reply`.
