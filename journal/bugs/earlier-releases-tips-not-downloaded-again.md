# A damaged tip that an earlier release had stored was not downloaded again

- **Found by:** the model developer who added the download of damaged tips, and recorded this as its limit.
- **How it showed:** Such a tip stayed damaged, although the relays had it.
- **Cause:** Only `tip_entries` tells a damaged tip's entries from a deleted one's, and earlier releases did not fill it.
- **Fix:** The first command after the conversion records a hash of each such tip's identifier, since the hashes of a long
  tip's parts cannot be computed from its row. When that hash is requested, the first entry with the identifier turns it
  into one request for each part. This step is not in the conversion's transaction, because SQLite refuses every write
  in a transaction that has read a damaged row.
- **Cost:** That command reads every tip once, and writes two rows for each. If a source gave one identifier to several
  tips, the download can bring a deleted one of them back in place of the damaged one.
- **Test:** `damaged_tips_of_an_earlier_release_are_downloaded_again_once_and_a_deleted_tip_is_not`,
  `damaged_long_tip_of_0_3_is_downloaded_again`.
- **Open:** A tip whose identifier was unreadable before the upgrade is not downloaded again
  (`known_issue_tip_that_lost_its_identifier_before_the_upgrade_is_not_downloaded_again`). In an attempt, the rescan took every
  entry that no intact tip accounts for. That recovered the test's three tips, and also the one that its user had deleted, so it
  was dropped.
- **Why no fix covers all cases:** Take two tips of one length and hour, of which one is deleted and the other overwritten. Earlier
  releases kept only a set of hashes besides the rows, so the inbox is the same whichever was deleted. It can return both or
  neither. If a part of the text survives, comparing it with the downloads could identify the tip. That was not tried.
- **Check:** A model tester saw that these records could take the last free space before the reserve for deletions exists.
  They now wait while less than 64 MiB are free (`test_upgrade_of_a_large_inbox_leaves_room_for_the_reserve`).
