# With Unread only, an arrival removed the focused row

- **Found by:** a model tester of the pages, in Chromium.
- **How it showed:** Down then jumped to the top of the list.
- **Cause:** Only open and selected rows outlasted their filter.
- **Fix:** The focused row does too. A kept row must still exist in the inbox.
- **Test:** `test_arrival_keeps_the_focused_row_among_the_unread_tips`.
