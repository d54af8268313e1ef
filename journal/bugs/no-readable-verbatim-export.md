# No export was both readable and verbatim

- **Found by:** a model tester of the pages.
- **How it showed:** CSV adds apostrophes and escapes that a source could also have typed, and JSON had only Base64.
- **Fix:** The JSON export has `text`. JSON's escapes are lossless, so they also cover control characters, direction marks
  and a formula character after a comma or semicolon, in case a terminal or a spreadsheet opens the file.
- **Rejected:** A CSV without apostrophes, which a spreadsheet evaluates. `text` in the output of `fetch` and `list`,
  which programs read.
- **Cost:** The export is up to 75% larger for ordinary text.
- **Test:** `json_export_has_the_exact_text_and_keeps_it_inert`.
