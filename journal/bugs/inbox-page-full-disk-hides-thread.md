# On a full disk, an opened tip had no thread

- **Found by:** a model tester of the clients.
- **How it showed:** The tip appeared without its correction and without the reply form.
- **Cause:** Only the change of the read state made the page load the thread.
- **Fix:** Opening a tip loads it in any case.
- **Test:** `test_thread_is_shown_although_the_read_state_cannot_be_stored`.
