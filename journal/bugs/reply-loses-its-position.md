# A reply to an incomplete tip lost its mark and its position

- **Found by:** a model tester of the pages, in Chromium. Earlier reviews had recorded it as open.
- **How it showed:** After the next part, "Reply pending" disappeared, and the thread had the reply above the tip.
  Deleting the answered tip also removed the mark.
- **Cause:** A thread was ordered by sequences, and each part gives its tip a new one.
- **Fix:** Threads are ordered by the sequence of each tip's first part. The first remaining tip carries the pending
  replies to deleted ones.
- **Cost:** A column and a partial index in inbox format 4.
- **Test:** `reply_keeps_its_position_and_its_mark_when_a_part_arrives_or_a_tip_is_deleted`, and in both browsers
  `test_reply_keeps_its_mark_and_its_position_after_a_part_and_a_deletion`.
