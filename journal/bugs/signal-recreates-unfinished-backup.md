# A signal at the start of `backup` or `restore` could leave a readable copy of the tips

- **Found by:** `test_signal_leaves_no_unfinished_file[backup]`, which failed once in CI.
- **How it showed:** `<output>.qmix-partial` existed after a signal had ended the command.
- **Cause:** The handler removed the unfinished file after its creation and before SQLite had opened it. SQLite then created it
  again, with its default mode instead of 0600, and copied into it until the process exited.
- **Fix:** The copy is opened without the permission to create a file.
- **Test:** `copy_does_not_recreate_a_file_that_a_signal_has_removed`.
- **Other instances:** `export` and the key files write through the open descriptor. The copy has no journal file.
