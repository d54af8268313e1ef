# `serve` and `fetch` could post a reply from a stale state

- **Found by:** a model tester of the clients, by reading.
- **How it showed:** A test reproduces it: a published reply became pending again, and used the quota twice.
- **Cause:** A round stored a state without checking the stored one.
- **Fix:** Each change of state requires the state that the round has read.
- **Test:** `round_does_not_post_a_reply_that_another_process_has_seen_published`.
