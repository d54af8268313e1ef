# No tip could be deleted on a full disk

- **Found by:** a model tester of the newsroom's fixes.
- **How it showed:** The page got status 500, and 24 of 24 tips remained, also after a restart.
- **Cause:** A deletion writes to the log first, and the log is always truncated.
- **Fix:** Each follower keeps a file of 512 KiB beside the inbox. A deletion that finds no room removes it, halves its
  transactions until they fit, and creates the file again at the end. Writing in place without a log was rejected: a
  kill would then corrupt the inbox.
- **Cost:** 512 KiB. Another program that takes the freed space at once still makes the deletion fail.
- **Test:** `test_tips_are_deleted_on_a_full_disk`. Its predecessor moved only the database to the full disk, without
  the files beside it. That case still fails, as `test_known_issue_no_tip_is_deleted_on_a_full_disk_without_the_reserve`.
- **Other instances:** Deleting a reply and releasing free pages use the same reserve.
- **Check:** A model tester found that the reserve was lost if it no longer fitted after a deletion. As much as fits now
  stays (`test_withdrawal_of_a_reply_on_a_full_disk_leaves_room_for_the_next`). An inbox whose disk has had no 512 KiB
  free since the upgrade has no reserve, so its user must free some space by other means
  (`test_known_issue_nothing_is_deleted_on_a_disk_that_had_no_room_for_the_reserve`).
- **Attempt without a reserve:** With its log in memory, a deletion needs no space. One such deletion took 8 writes, and was
  killed before each in turn. Seven of the kills left a corrupt file, and after four of them the table lacked another tip.
- **Why no fix is possible:** A deletion changes several pages, so it survives a kill only if their old or new contents are stored
  elsewhere first. That takes room. An inbox need not have a free page, a short tip has no page of its own, and the spool holds
  acknowledged tips. A log on another file system is lost with a tmpfs, and no later process would find it. On a
  copy-on-write file system, even an overwrite takes room.
