# `serve` acknowledged tips into a deleted inbox

- **Found by:** a model tester who followed earlier leads.
- **How it showed:** After a restore while `serve` ran, 5 tips existed only in the unlinked file.
- **Cause:** Nothing compared the open file with its path.
- **Fix:** Each transaction, spooled segment and acknowledgement compares the device and the inode. The page then shows
  Paused and asks for a restart, and can still export.
- **Cost:** Two `stat` calls per transaction.
- **Test:** `follower_of_a_deleted_inbox_stops_and_acknowledges_nothing`.
