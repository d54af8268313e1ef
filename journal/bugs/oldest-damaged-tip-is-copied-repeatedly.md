# An inbox's oldest tip was downloaded again and again once it was damaged

- **Found by:** two model checkers of the inbox's repairs, on real relays.
- **How it showed:** Three damaged tips got their copies. After a start of `serve`, the inbox held 5 or 6 tips instead of 4.
- **Cause:** A copy takes over the damaged tip's rows in `tip_entries`. At the next opening, a tip below all such rows passed for
  one of an earlier release, got a new row, and was requested again at the next report of its damage. The cause is older than
  the check of all tips at the start of `serve`, which made it show without a `list`.
- **Fix:** The copy leaves a mark for the damaged tip in `tip_digests`, and a marked tip gets no new row.
- **Cost:** One row for each damaged tip, as part of inbox format 6. A tip that an earlier build has copied can get one more copy.
- **Test:** `oldest_tips_are_downloaded_again_once_however_often_the_inbox_is_opened`.
