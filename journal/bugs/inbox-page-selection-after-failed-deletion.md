# After a failed Delete, the selection differed from the check boxes

- **Found by:** a model tester of the pages, in Chromium.
- **How it showed:** Two tips were ticked, and Delete selected asked about one.
- **Cause:** The page deselected the tip before the request, and neither showed nor undid that.
- **Fix:** The check boxes follow at once, a failure restores the selection, and the reader closes only after a success.
- **Test:** `test_restart_and_failed_deletion_keep_the_selection_and_the_reply_form`.
- **Other instances:** Delete selected had the same order.
