# Open: `fetch` prints a paused long tip again with its further parts

- **Found by:** earlier model reviews, which recorded it as a limit.
- **How it shows:** After 1 to 2 hours without a part, `fetch` prints the incomplete tip. A later part prints it again,
  under the same `tip_id`.
- **Why no fix is possible:** At any time, the inbox is the same whether the source has given up or will resume. If it
  has not printed the saved parts by some time, an abandoned tip is never printed. If it has, a resumed tip needs a
  second record, or its further parts are lost. That record could omit the printed parts, but a script that replaces a
  tip by its `tip_id`, as the guide allows, would then lose them.
- **Test:** `known_issue_long_tip_that_pauses_for_hours_is_printed_again`.
- **Check:** A second model developer confirmed the argument. The changelog of 0.3 also tells scripts to skip each line whose
  `missing_part_count` is above 0. Such a script would lose the first parts if the last record omitted them.
