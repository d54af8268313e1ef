# A part that equalled its marker erased its tip

- **Found by:** a model tester of the newsroom's commands.
- **How it showed:** The source showed "saved", and the inbox's count went 0, 1, 0.
- **Cause:** The joined text equalled the earlier one, so it was discarded as a repeat after the earlier row had been
  deleted.
- **Fix:** A joined tip is always stored. The part's own hash has already excluded repeats.
- **Test:** `part_that_equals_its_marker_completes_the_tip`.
