# A deletion in one tab silently took another tab's draft and queued reply

- **Found by:** a model tester of the pages.
- **How it showed:** The reader closed while its user was typing, and the next `/` went to the search box. The draft
  stayed in memory, where nothing led to it.
- **Cause:** The page closed a tip that no longer existed, and found drafts only through the open tip.
- **Fix:** A notice replaces the tip's text, and the reply form stays. It sends to the rest of the thread, if there is
  any. Otherwise the unpublished replies stay on the page, marked as deleted. Every draft without a thread is shown
  until its user discards it.
- **Cost:** One request for each draft whenever the inbox changes.
- **Tests:** `tests/browser/test_inbox_drafts.py`.
- **Other instances:** A restart with another inbox closed the form in the same way. Since the form now outlasts its
  tip, a reply names its thread's digest, and the server refuses it for any other thread. After a lost response, the
  page advised to send again, which stored a second reply if a follow-up had arrived. A retry now names the last reply
  that preceded its first attempt, and the server drops it if an equal one follows that.
