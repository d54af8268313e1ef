# `backup` accepted another mailbox's key at the path of the inbox's own

**Found.** A model tester of the newsroom suspected it from the code, and a test reproduced it.

**Cause.** Any key at the recorded path counted as the successor of a lost key. `backup` then wrote a file without the
mailbox's key, and `set-passphrase` accepted the pair too.

**Fix.** With the path, the inbox records digests of all other mailboxes' keys, and refuses those.

**Cost.** About 40 bytes of the inbox for each mailbox. A key that the directory did not have at the last start of `fetch`
or `serve` cannot be told from a successor, and `backup` only notes that it is new.

**Test.** `test_key_of_another_mailbox_at_the_recorded_path_is_refused`.
