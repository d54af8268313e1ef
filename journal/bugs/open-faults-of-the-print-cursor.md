# Two open faults in the output of `fetch`

Neither loses a tip, and no fix was tried.

- **A needless mark.** A model tester who checked the rescan found that new tips which arrive during it are printed with
  `may_repeat`, because `repeat_end` is a single upper bound. Test: `known_issue_new_tip_during_a_rescan_is_marked_as_a_repeat`.
- **A stop.** A model developer found that damage to the structure of `print_cursor` stops `fetch`, and damage to
  `block_revisions` stops `list`, until a backup and a restore. The error does not advise that. Test, for the first:
  `known_issue_damaged_page_of_the_print_cursor_stops_the_output`.
