# A search silently omitted a damaged tip

- **Found by:** a model tester of the clients.
- **How it showed:** With a passphrase and one flipped bit, `export --search` wrote 2 of 3 tips and exited with 0.
- **Cause:** The search took a text that it could not decrypt for an empty one.
- **Fix:** Such a tip matches every search, and is requested again at once, so that deleting all matches does not lose it.
- **Other instances:** Without a passphrase, the bit can be in the searched word. That tip must not match, since deleting
  the matches would destroy its readable text. So `export --search` checks every tip, and `serve` does at its start.
- **Cost:** Those two read all tips once more.
- **Test:** `search_finds_and_requests_a_tip_that_cannot_be_decrypted`,
  `test_export_of_a_search_reports_a_tip_whose_searched_word_is_damaged`.
