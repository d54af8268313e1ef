# Damage to an incomplete long tip stopped all new tips

- **Found by:** a model tester of the clients, who flipped one bit of a long tip's row between two of its parts.
- **How it showed:** After damage to `long_tip_id` or to the row's header, every `fetch` failed and stored no tip of any source. After damage
  to the text, `fetch` and `backup` neither reported nor requested the tip.
- **Cause:** The next part reads and deletes that row in the transaction of its whole segment. SQLite cannot delete a row that differs from
  its index, and refuses every write after it has read a damaged header. The checks of all tips skipped the incomplete ones.
- **Fix:** The second attempt at such a segment overwrites a joined row from the indexes before it deletes it. It skips and requests a row
  whose header is damaged on a readable page. `fetch`, `backup` and the start of `serve` read the incomplete tips too, and request damaged ones.
- **Cost:** `fetch` reads each incomplete tip that it has not printed. The second attempt reads four indexes for each joined part. A page that is
  unreadable as a whole still stops the inbox with an error, since a temporary error must not split the tip.
- **Test:** `incomplete_tip_with_a_damaged_identifier_or_text_arrives_whole`,
  `incomplete_tip_with_a_damaged_header_arrives_whole_and_stops_no_other`, `verification_reports_a_damaged_incomplete_tip`.
- **Open:** No hash covers `part_ranges` or the index entry. After damage to those, the further parts form a second incomplete tip. No text is
  lost, and each piece marks what it lacks (`known_issue_incomplete_tip_with_damaged_part_ranges_stays_in_two_pieces`). A request would be cancelled,
  because the row counts as intact. A hash of both changes the format of stored incomplete tips, and was not tried.
