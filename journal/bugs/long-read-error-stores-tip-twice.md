# A read error that outlasts a download stores a tip twice

- **Found by:** a model tester of the clients, who made the reads of one page fail during a `list` and the next `fetch`.
- **How it shows:** Once the page is readable again, the inbox has its tips twice. `fetch` marks the copies `may_repeat`, and `list` does not.
- **Cause:** The inbox cannot tell a temporary error from a bad sector, so it downloads an unreadable tip again. It cannot delete the original while
  its page is unreadable, and nothing links the two afterwards.
- **Open:** Without the download, a bad sector would lose the tip once the relays delete it. A later automatic deletion of the original needs a stored
  link, and must respect what the user has since done to either one, including replies. No code was tried.
- **Test:** `known_issue_tip_that_is_unreadable_during_a_download_is_stored_twice`.
