# After damage to a thread's digest, a follow-up silently started another thread

- **Found by:** a model tester of the clients. It was the result of 72 of 1,659 random bit flips.
- **Cause:** A thread counts only if its row and the index agree on the digest, so that a damaged row id sends no reply to another source.
  No checksum covers the digest.
- **Fix:** The digest is also computed from the row's checksummed reply key. If the index has that one for this row, the stored one is ignored.
- **Cost:** One hash for each read of a thread's row.
- **Test:** `follow_up_joins_a_thread_whose_row_has_a_damaged_digest`.
- **Open:** That does not help if the damage is in the index or in the row id of the mailbox's key, or once a restore has built the index from the
  damaged row (`known_issue_follow_up_leaves_a_thread_whose_index_entry_is_damaged`). The lookup then finds nothing, as for every new source, so only a
  scan of all threads could tell the two apart. That was not tried. The follow-up is stored, printed and can be answered.
