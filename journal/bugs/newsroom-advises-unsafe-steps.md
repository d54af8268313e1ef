# Two of the newsroom's messages advised a step that could lose or repeat something

- **Found by:** reading every message for advice whose safety the program cannot know.
- **How it showed:** `restore` said to delete the log of an inbox that is not at its path. If that inbox turns up, the log
  may be the only copy of its last tips. `fetch` and `serve` said to write a damaged reply again, which the source may
  already have.
- **Fix:** The first says to move the log away and keep it. The second says that a new reply could be a repeat.
- **Tests:** `restore_removes_the_log_of_a_lost_inbox_only_if_that_is_empty`, `test_fetch_reports_a_damaged_reply`.
