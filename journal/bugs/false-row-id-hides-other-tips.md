# One false row id hid other tips

- **Found by:** a model tester of the clients.
- **How it showed:** After one flipped bit in the row id of one of 8 tips, `list` printed 5 of the other 7, and every `fetch` failed.
- **Cause:** The false id misleads SQLite's binary search for the other rows of its page.
- **Fix:** Each listing compares its rows with the index, and reads the omitted ones singly, if necessary by a scan of the
  table. That replaces the two special cases for a damaged row header. `fetch` does not print a tip whose number is above
  every assigned one, since its cursor would pass the next tips. It reports the damage instead.
- **Cost:** One more query of the index for each 1,024 tips, and one scan of the table for each hidden or lost row.
- **Test:** `false_row_id_hides_no_other_tip_from_a_search_or_from_the_output`.
- **Other instances:** The tester found two more. A raised cell count made `list` omit all tips and exit with 0, or never
  end. The list of blocks now comes from the index too, and a scan stops at a row that does not descend
  (`raised_cell_count_hides_no_tip`). A damaged row of `replaced_tips` printed a long tip in place of another. A successor is
  now used only for a missing row (`damaged_record_of_a_replaced_tip_replaces_no_other`).
