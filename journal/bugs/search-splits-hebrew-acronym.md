# Search split a Hebrew acronym at its quotation mark

- **Found by:** a model tester of the pages, in Chromium.
- **How it showed:** An acronym also found tips with its two halves, and its spelling with U+05F4 missed tips with `"`.
- **Cause:** Every quotation mark delimited a phrase.
- **Fix:** One between two Hebrew letters does not, and U+05F3 and U+05F4 fold to their ASCII forms.
- **Test:** `search_finds_and_highlights_equivalent_spellings_only`, and in both browsers
  `test_search_keeps_a_hebrew_acronym_whole_in_both_spellings`.
