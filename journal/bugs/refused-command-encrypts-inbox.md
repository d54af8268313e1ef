# A refused command had already encrypted another mailbox's inbox

- **Found by:** a model tester of the newsroom's commands.
- **How it showed:** Its owner's `fetch` then needed a passphrase.
- **Cause:** The encryption preceded the check of the owner.
- **Fix:** The check comes first.
- **Test:** `test_refused_command_leaves_the_inbox_of_another_mailbox_unencrypted`.
- **Other instances:** `set-passphrase` had no check at all.
