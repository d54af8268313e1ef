# A cancelled `export`, `backup` or `restore` left a hidden copy of tips and keys

- **Found by:** two model testers, independently.
- **How it showed:** Ctrl-C left `.tmpXXXXXX` in the output's directory.
- **Cause:** Only a destructor removed the file.
- **Fix:** A signal handler removes every unfinished file. The name is `<output>.qmix-partial`, which the next run
  removes after a kill. `O_TMPFILE` was rejected: SQLite needs a path, and FAT lacks it.
- **Test:** `test_signal_leaves_no_unfinished_file`.
- **Other instances:** `keygen`, `add-key` and `set-passphrase` have the handler too. A kill during their one small
  write can still leave a hidden file.
