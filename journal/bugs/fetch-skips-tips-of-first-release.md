# `fetch` never printed the tips that `serve` of release 0.1 had stored

- **Found by:** a model tester of the newsroom's commands.
- **How it showed:** The first `fetch` after the upgrade printed 0 of 3.
- **Cause:** The migration counted every stored tip as printed. Release 0.1 kept no record.
- **Fix:** They are printed with `may_repeat`.
- **Cost:** A newsroom that used only `fetch` gets marked repeats once. An inbox that 0.2 or 0.3 has converted no longer
  shows which tips are affected.
- **Test:** `samples_of_format_version_2_open_with_their_spool`, which had required the omission.
