# After a row with a damaged length has moved, the inbox does not open

- **Found by:** a model tester who checked [the fix for incomplete tips](damaged-incomplete-tip-stops-inbox.md).
- **How it shows:** After one flipped bit in a tip's length and further tips, every command fails with "database disk image is malformed", also `backup`.
  Deleting `<inbox>-wal` and `<inbox>-shm` lets the inbox open again, and a backup, a restore and a `fetch` then recovered all tips.
- **Cause:** The row seems to continue on an overflow page. When its page is split, SQLite takes four other bytes for that page's number and commits an entry
  for it to the log. Every checkpoint then fails, and opening an inbox needs one.
- **Fix, for incomplete tips:** That fix had begun to write beside such a row, where the write failed before. The second attempt now checks the table's pages
  first, and fails with the advice to restore (`inbox_still_opens_after_the_next_part_of_a_tip_with_a_damaged_length`).
- **Cost:** While a page of tips is damaged, an incomplete tip with a damaged header stops new tips until that restore.
- **Fix, for complete tips:** Nothing reads such a row before the split. So each transaction that stores tips sets `max_page_count` to 2^20 pages
  (4 GiB) beyond the file's end. If SQLite refuses a page and the pages of `tips` are damaged, the error names the damage, not a full disk
  (`inbox_still_opens_after_a_row_with_a_damaged_length_has_moved`).
- **First attempt:** It failed that test. SQLite applies the limit only to pages that are not cached, and the check of the pages had cached the false one
  before the second write. That check now runs under the limit too.
- **Cost:** Three pragmas for each stored segment. After that damage, new tips stop with an error until a restore.
- **Open:** A false page number below the limit. A model tester got one in 3 of 360 flips among short tips, the lowest 64,782, so a lower limit
  would not cover all (`known_issue_inbox_does_not_open_after_a_moved_row_names_a_low_page_number`). By reading, a move of the row by a deletion or
  a renumbering is not covered either.
