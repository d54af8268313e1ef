# An inbox on a read-only mount gave an unclear error

- **Found by:** a model tester of the clients.
- **How it showed:** `list` failed with "unable to open database file".
- **Cause:** Even a reader creates the log and its shared index, and SQLite reports that failure like a missing file.
- **Fix:** The error says that the inbox is read-only, and names the mount. Opening the file as immutable was rejected: it would
  ignore a log, and the writes through another mount.
- **Test:** `test_error_names_a_read_only_mount`.
