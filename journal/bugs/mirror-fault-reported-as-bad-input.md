# A mirror's truncated file gave exit code 2

**Found by** a model tester of the clients. On a first run, both clients called an invalid download bad input, so a
script would drop the tip.

**Fix.** Any failure to load the directory from a URL gives exit code 3. Three of that tester's leads are fixed with it:
`--not-to` matches names as `--to` does and refuses unknown ones, `send` calls a new passphrase void after any failure
that sent nothing, and it no longer says that the directory is cached when the cache is unwritable.

**Tests.** `test_truncated_directory_of_a_mirror_is_a_refusal`, `test_unknown_name_after_not_to_is_bad_input`.
