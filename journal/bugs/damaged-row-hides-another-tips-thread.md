# Damage to one row hid another tip's thread

- **Found by:** a model tester's fuzzer, which flips one bit and then deletes a tip.
- **How it showed:** `thread` printed an intact tip without its reply, and exited with 0. With flips only in the headers and cell pointers of `tips`, that
  happened in 5 of 640 trials. The reply's row still existed in all five.
- **Cause:** A false row id or cell pointer misleads SQLite's binary search for other rows of the page, and a deletion changes which ones. Reading a tip
  then falls back to a scan, but `read_thread` joined `tips` directly, and took the missing row for a tip without a thread.
- **Fix:** `read_thread` finds the tip with the same fallback.
- **Cost:** A second query, and a scan of the table for a hidden row.
- **Test:** `intact_tip_has_its_replies_after_damage_to_the_row_id_of_another`.
- **Other instances:** `reply` already finds its tip with the fallback (by reading).
- **Open:** `get_thread_position`, which gives the page's list its labels, still returns its default for a hidden row
  (`known_issue_tip_has_no_reply_label_after_damage_to_the_row_id_of_another`). No code was tried.
