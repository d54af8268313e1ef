# Open: `fetch` prints a paused long tip again with its further parts

- **Found by:** earlier model reviews, which recorded it as a limit.
- **How it shows:** After 1 to 2 hours without a part, `fetch` prints the incomplete tip. A later part prints it again,
  under the same `tip_id`.
- **Why no fix is possible:** Every saved part must be printed at some time. Take a source that gives up after one part, and let
  T be the time at which `fetch` prints that part. A source that resumes after T gives the inbox the same input until T, so the
  part is printed then too. Its further parts need a second record. That record could omit the first part, but the changelog of
  0.3 tells scripts to skip each line whose `missing_part_count` is above 0, and such a script would then lose it. A longer wait
  only raises T, since a source's program can stay off for any time.
- **Test:** `known_issue_long_tip_that_pauses_for_hours_is_printed_again`.
