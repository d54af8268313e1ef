# A withdrawn reply was posted after a restore

- **Found by:** a model tester of the newsroom's fixes, as a lead. The test below reproduces it.
- **How it showed:** A reply was queued, backed up and deleted ("It was never posted"). The restored inbox posted it.
- **Cause:** Only the inbox's file recorded the deletion.
- **Fix:** Before a deletion commits, the hash of each unpublished reply that it removes is fsynced to
  `<inbox>-withdrawn`. `restore` and every round of replies delete the replies in that list.
- **Cost:** The file shows how many replies were withdrawn.
- **Test:** `reply_that_was_withdrawn_after_a_backup_is_not_posted_after_a_restore`.
- **Other instances:** Deleting a thread's last tip, and a file that is copied back by hand. The test has both.
- **Open:** On another disk, the backup and the network are the same whether or not the reply was withdrawn, so no
  program can tell. Holding back every restored reply would instead stop the wanted ones after each move, which
  `restored_reply_may_have_been_posted_and_is_posted_only_if_no_file_has_it` forbids. The test is
  `known_issue_reply_that_was_withdrawn_after_a_backup_is_posted_from_another_disk`.
- **Check:** A second model developer confirmed the argument. The network could record a withdrawal only by a post, which
  `delete-reply` cannot make offline, and which would show that a reply was written.
