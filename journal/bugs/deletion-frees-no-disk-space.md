# Deleting junk did not end a full disk

- **Found by:** a model tester of the newsroom's commands.
- **How it showed:** The empty inbox kept its size, and no tip arrived.
- **Cause:** Free pages stayed in the file.
- **Fix:** Inboxes use incremental vacuuming, after the erasure has reached the file. An earlier inbox is rewritten at
  its conversion, or else at a large deletion.
- **Cost:** The conversion rewrites the inbox once, in memory.
- **Test:** `deletion_returns_the_space_of_its_tips`.
