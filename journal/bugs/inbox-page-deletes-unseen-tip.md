# Select all took a tip that was never on the screen

- **Found by:** a model tester of the pages, in Chromium.
- **How it showed:** With a row open, a real tip arrived above 100 junk results. The list kept its position, and Select
  all with Delete erased the new tip.
- **Cause:** Select all, and an export without a selection, covered every tip up to the last status.
- **Fix:** The page tracks the last tip that had arrived when the top of the list was on the screen. Both actions end
  there, and a button announces later tips. Select all also omits a row that appeared in the last second.
- **Cost:** One more click to include new tips. Older matches below the visible rows are still included, as the count
  says.
- **Test:** `test_bulk_actions_omit_a_tip_that_arrived_above_the_visible_rows`.
- **Other instances:** A Shift-click covers only rows between two visible ones. Dismiss names the last shown notice.
