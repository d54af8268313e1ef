# After a restore or a kill, published replies counted as unpublished

- **Found by:** a model tester of the newsroom's commands. Another found the effect on the quota.
- **How it showed:** `delete-reply` said "It was never posted" about a published reply. Nine repeated posts used up the
  quota.
- **Cause:** A backup's states were trusted, and an unconfirmed reply was posted again without a look at earlier files.
- **Fix:** `restore` marks each pending reply as possibly posted. Such a reply, and one whose post has no receipt, is
  first looked up in the files that could have it.
- **Cost:** A restored inbox with pending replies downloads all reply files once. A repeated post waits for the previous
  epoch's file.
- **Test:** `restored_reply_may_have_been_posted_and_is_posted_only_if_no_file_has_it`.
