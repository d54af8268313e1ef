# `add-key` during `set-passphrase` lost the new secret key

- **Found by:** a model tester of the newsroom's commands.
- **How it showed:** Both commands exited with 0, and the file lacked the printed key.
- **Cause:** Both read, changed and replaced the key file without a lock.
- **Fix:** Both lock the file from the read to the replacement.
- **Test:** `test_concurrent_commands_lose_no_key`.
- **Other instances:** `keygen` and `restore` never replace a key file.
