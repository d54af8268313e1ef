# A power loss repeated a whole run of `fetch` without marks

- **Found by:** earlier model reviews, which recorded it as a limit.
- **How it showed:** A model tester of the clients then cut the power of a loop device: the output file had 0 of 5
  tips, and no later run printed them.
- **Cause:** Neither the print cursor nor the output file was fsynced during a run, so the file could also lose tips
  that counted as printed.
- **Fix:** The output and then the cursor are fsynced before each interval of tips. After another boot, the interval is
  printed again with `may_repeat`. An interval is one tip plus a sixteenth of the run so far.
- **Cost:** Two fsyncs per interval. One marked repeat after a kill remains, since a pipe and a database cannot commit
  together. A paused long tip is still printed again when it grows, because waiting for ever would withhold it.
- **Test:** `power_loss_repeats_only_marked_tips_and_omits_none_that_the_output_has_lost`, which copies the inbox during
  each tip.
