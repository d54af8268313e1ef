# A finished follower kept the inbox open in tests

- **Found by:** a model that repeated the inbox's damage tests on busy cores. In 1 of 60 runs,
  `damaged_tips_of_an_earlier_release_are_downloaded_again_once_and_a_deleted_tip_is_not` got `InUse` from `set_passphrase`.
- **Cause:** `Follower::finish` aborts its tasks, but their subtasks and blocking calls end a moment later, and hold handles of the inbox.
  `set_passphrase` needs the only handle, and the tests that change the file's bytes need a closed connection. The `set-passphrase`
  command runs no follower, so it is not affected.
- **Fix:** The harness runs each such follower on its own runtime, and waits for that runtime's shutdown. No test's assertions changed.
