# A damaged follow-up that was downloaded again moved to the end of its thread

- **Found by:** a model tester of the clients.
- **How it showed:** `thread` printed a correction before the text that it corrected, and a reply before the tip that it answered.
- **Cause:** A thread is ordered by the tips' first numbers, and the copy got a new one.
- **Fix:** The copy takes the first number of the tip for which it was requested.
- **Cost:** One more index query for each tip with a reply key or parts. If the damaged row of a long tip is already gone,
  the copy takes the position of its last part.
- **Test:** `tip_that_is_downloaded_again_keeps_its_position_in_its_thread`.
