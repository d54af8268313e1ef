# Open: a deleted spool loses acknowledged tips

- **Found by:** earlier model reviews, which recorded it as a limit. A model tester reproduced it.
- **How it showed:** `fetch` was killed after its acknowledgement, its spool was deleted, and the relays retained
  nothing. The inbox reported a gap.
- **Cause:** A batch is acknowledged once it is fsynced in the spool, before it is opened.
- **Attempt:** Each acknowledgement was limited to the inbox's cursor. That ended the loss, and
  `stalled_inbox_delays_neither_downloads_nor_acknowledgements` failed: the relays saw that the inbox was stalled, and
  its pace depends on the mailbox's share of the bucket. `fetch`, which opens entries only after it has disconnected,
  no longer acknowledged its own download, which 9 more tests require. The change was dropped.
- **Why no fix is possible:** That privacy promise requires an acknowledgement while the inbox's file cannot be written.
  The batch is then only in some other file, and the relays may drop it. Deleting that file loses it, whatever its name,
  as deleting the inbox would.
- **What limits it:** A running follower notices the deletion and downloads the batches again. So does any later run
  within the relays' retention, normally 7 days. After that, the inbox reports a gap.
- **Test:** `known_issue_deleted_spool_loses_acknowledged_tips_that_the_relays_have_dropped`.
- **Check:** A second model developer found one option that the argument omits: acknowledging after a fixed delay, which
  depends on no tip. The relays' retention already is such a delay, of 7 days, so this would only lengthen it.
