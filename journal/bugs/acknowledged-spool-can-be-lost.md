# Open: a deleted spool loses acknowledged tips

- **Found by:** earlier model reviews, which recorded it as a limit. A model tester reproduced it.
- **How it showed:** `fetch` was killed after its acknowledgement, its spool was deleted, and the relays retained
  nothing. The inbox reported a gap.
- **Cause:** A batch is acknowledged once it is fsynced in the spool, before it is opened.
- **Fix:** None. Waiting for the inbox makes the acknowledgement's time depend on the mailbox's share of the bucket,
  which `stalled_inbox_delays_neither_downloads_nor_acknowledgements` forbids. It would also leave one copy on the same
  disk, whose deletion has the same effect. The spool is downloaded again if a run follows within the relays' retention,
  normally 7 days.
- **Test:** `known_issue_deleted_spool_loses_acknowledged_tips_that_the_relays_have_dropped`.
