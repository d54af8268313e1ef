# A restart of `serve` silently cleared the selection and closed the reply form

- **Found by:** a model tester of the pages, in Chromium.
- **How it showed:** A repeated export of 3 tips wrote all 354. Keystrokes after the restart were lost or went to the
  search box.
- **Cause:** Any new process counted as another inbox.
- **Fix:** The page compares its rows with the new process's, and keeps everything if they are the same tips. Otherwise
  it clears the list and says that the selection has ended.
- **Cost:** One request per restart.
- **Test:** `test_restart_and_failed_deletion_keep_the_selection_and_the_reply_form`. An earlier test waited for the
  reader to close after a restart, and now waits for the reply's state.
