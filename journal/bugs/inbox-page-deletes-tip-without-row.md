# Select all took arrivals that never had a row

- **Found by:** a model tester of the pages. It is the second instance of
  [this bug](inbox-page-deletes-unseen-tip.md).
- **How it showed:** 100 matches arrived, the list showed the newest 50, and Select all with Delete erased a real tip
  among the others. A burst at the top of the list and a restart of `serve` did the same.
- **Cause:** The first fix inferred what the user had seen: one look at the top of the list counted for every arrival.
- **Fix:** The page records each row that has been on the screen, and Select all takes no other arrival. However a
  selection came about, the dialog counts its unread tips without such a record. The server reports the effects of a
  deletion, and the request names the tips and the replies that the dialog covered. Within the deletion's transaction, a
  thread with any other reply keeps its last tips. The route that deleted the matches of a search is gone.
- **Rejected:** Selecting only rows that were shown. Nobody scrolls through 10,000 results for a junk phrase, so the
  matches that precede a search are still selected, and the dialog counts them.
- **Cost:** Two requests before the dialog opens, and one more click to select a burst.
- **Tests:** `tests/browser/test_inbox_deletion.py`.
- **Other instances:** A reply that another tab queued while the dialog was open was erased. A part of the open tip that
  arrived in a hidden tab was marked as read, and in a visible one it arrived without a notice.
