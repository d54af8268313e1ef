# A read error that outlasts a download stores a tip twice

- **Found by:** a model tester of the clients, who made the reads of one page fail during a `list` and the next `fetch`.
- **How it shows:** Once the page is readable again, the inbox has its tips twice. `fetch` marks the copies `may_repeat`, and `list` does not.
- **Cause:** The inbox cannot tell a temporary error from a bad sector, so it downloads an unreadable tip again. It cannot delete the original while
  its page is unreadable, and nothing links the two afterwards.
- **Open:** Without the download, a bad sector would lose the tip once the relays delete it.
- **Attempt:** At its start, a follower deleted each intact tip that has no entries, is marked as copied, and whose hash belongs to another intact tip.
  That passed the test's assertion, but it can lose the tip: in a second test, the user listed both, a follower started and deleted the original, and
  the user then deleted the copy. Deleting the copy instead has the same race. It also reads an index of all tips at each start, in undamaged inboxes
  too. It was dropped. A safe fix must make the two numbers name one tip in deletions.
- **Test:** `known_issue_tip_that_is_unreadable_during_a_download_is_stored_twice`.
