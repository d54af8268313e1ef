# After a change of passphrase, `restore` called both passphrases wrong

- **Found by:** a model tester of the newsroom's commands.
- **How it showed:** The guide's command exited with 2 for either.
- **Cause:** One passphrase had to open the backup and the key file.
- **Fix:** `restore` asks for the second one, or reads `--backup-passphrase-file`. The inbox gets the key file's.
  Letting the secret key open the backup was rejected: an earlier, unencrypted copy of the key would then do so too.
- **Test:** `test_backup_restores_after_a_change_of_passphrase`.
