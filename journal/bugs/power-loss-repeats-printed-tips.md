# A power loss repeated a whole run of `fetch` without marks

- **Found by:** earlier model reviews, which recorded it as a limit.
- **How it showed:** A model tester of the clients then cut the power of a loop device: the output file had 0 of 5
  tips, and no later run printed them.
- **Cause:** Neither the print cursor nor the output file was fsynced during a run, so the file could also lose tips
  that counted as printed.
- **Fix:** The output and then the cursor are fsynced before each tip. After a crash, that one tip is printed again with
  `may_repeat`. A first fix fsynced once per sixteenth of the run, and so repeated several marked tips.
- **Cost:** Two fsyncs per tip. Printing 10,000 tips to a file took 28.6 s on a virtual disk, at a load average of about
  100 on 32 cores (`measure_printing_to_a_file`, one run).
- **Later:** The busiest newsroom needs 10,000 tips/s, so up to 1,024 tips share the fsyncs again. See
  `../busiest-newsroom.md`.
- **Test:** `power_loss_repeats_only_marked_tips_and_omits_none_that_the_output_has_lost`, which copies the inbox during
  the tips around the ends of those groups.
- **Open, and no fix is possible:** A pipe and a database cannot commit together. Just before and just after the output
  of a tip, the inbox is the same, so after a crash `fetch` either repeats that tip or may omit it. The test is
  `known_issue_crash_after_the_output_of_a_tip_repeats_it_with_a_mark`. See also `paused-long-tip-printed-again.md`.
