# After a write error, `fetch` repeated a tip unmarked or corrupted its line

- **Found by:** a model tester of the newsroom's commands. Another found the partial line.
- **How it showed:** 9 to 12 of 200 tips came twice through a non-blocking pipe. After a full disk, a tip was appended
  to its own partial line.
- **Cause:** A buffer wrote the failed tip when it was dropped. Nothing removed or ended a partial line.
- **Fix:** Each tip is written without a buffer, and waits for a full pipe. A failed write to a file is truncated away,
  and a line that a crash left is ended first.
- **Test:** `test_fetch_waits_for_the_reader_of_a_nonblocking_pipe`,
  `test_output_file_has_one_whole_line_per_tip_after_a_full_disk_and_a_crash`.
- **Other instances:** A kill inside a write to a pipe still leaves a partial line there, which no later process can
  see.
