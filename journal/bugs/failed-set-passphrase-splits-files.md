# A failed `set-passphrase` had changed only the inbox

- **Found by:** a model tester of the clients.
- **How it showed:** With less free space than the inbox takes, it exited with 1, and then neither passphrase started
  `fetch`.
- **Cause:** The rewrite that removes stale plaintext failed after the commit, and its error ended the command before
  the key file.
- **Fix:** That error is a separate result. The command changes the key file too, and then reports what remains to be
  done.
- **Test:** `test_passphrase_changes_in_both_files_without_room_for_a_copy_of_the_inbox`.
- **Other instances:** After a kill between the two files, repeating the command completes the change.
