# An inbox that was restored while `serve` ran looked malformed

- **Found by:** a model tester of the clients.
- **How it showed:** After the inbox was moved away, `restore`, `list` and `fetch` reported a malformed database until
  the old `serve` ended.
- **Cause:** That process kept `<inbox>-shm` locked, so SQLite trusted the old inbox's index for the new file.
- **Fix:** `restore` and a new inbox first remove that file, under a lock, so that of two commands that create one inbox
  together neither removes the other's. A first fix refused instead, but the guide allows a restore while `serve` runs.
- **Test:** `test_successor_of_an_inbox_that_a_process_still_has_open_is_intact`.
