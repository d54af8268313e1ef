# A restored inbox silently lacked the tips of a removed cascade

- **Found by:** a model tester of the newsroom's commands.
- **How it showed:** 4 to 6 of 12 tips, with exit code 0.
- **Cause:** The follower forgot each cascade that the directory did not list.
- **Fix:** It compares its cursors with the directory's ended cascades, at its start and at each new version, and
  records a notice once.
- **Test:** `ended_cascade_is_reported_once_if_the_inbox_lacks_its_last_batch`.
- **Other instances:** Directories before release 0.4 kept no record of the cascades that they ended.
