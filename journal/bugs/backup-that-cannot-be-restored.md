# `backup` succeeded for a file that `restore` refused

- **Found by:** a model tester of the newsroom's commands.
- **How it showed:** After one flipped bit in a read state, `restore` created neither the key nor the inbox.
- **Cause:** Only `restore` checked the integrity, and it refused any finding before it saved the key.
- **Fix:** Both commands check their copy and rebuild it from its rows. `backup` then exits with 1 and names the damage,
  and writes nothing if the rebuild fails. `restore` saves the key first.
- **Cost:** `backup` reads its copy once more.
- **Test:** `backup_of_an_inbox_with_a_flipped_read_state_restores`.
