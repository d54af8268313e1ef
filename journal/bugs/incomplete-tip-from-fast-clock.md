# An incomplete tip that was stored under a fast clock was never printed

- **Found by:** a model tester of the newsroom's commands.
- **How it showed:** It was not printed after 3 hours or 30 days.
- **Cause:** Its age was negative.
- **Fix:** An hour of arrival in the future counts as expired.
- **Test:** `incomplete_tip_from_a_fast_clock_is_printed`.
