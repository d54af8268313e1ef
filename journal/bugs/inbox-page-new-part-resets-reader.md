# Each part of a long tip reset the reader, and voided a confirmed Delete

- **Found by:** a model tester of the pages, in Chromium.
- **How it showed:** A draft lost 3 characters over 4 parts, and the text scrolled to its top. Delete did nothing and
  said nothing if a part arrived while its dialog was open.
- **Cause:** A part gives the tip a new number, and the page closed and reopened it. Deleting an unknown number
  succeeded.
- **Fix:** Each long tip keeps the number of its first part, by which the reader follows it in place. A deletion returns
  its count, and the page reports a difference.
- **Test:** `test_new_part_keeps_the_reader_and_makes_a_confirmed_deletion_fail_visibly`.
- **Other instances:** Delete selected checks the count too, and the focus moves to the tip's new row.
