# A passphrase in a tip was not recognised

**Found by** a model tester of the pages group. Seven words inside Chinese, Japanese or Korean text, or written as "a, b
and c", reached the newsroom.

**Cause.** Letters of any script continued a token, and no token could stand between two words.

**Fix.** Only ASCII letters form tokens in the search, and one distinct token of up to four letters may join the words.
Allowing any short tokens would find passphrases in ordinary sentences, since one run of seven listed words in 256
passes the checksum.

**Test.** `passphrase_is_found_in_scripts_without_spaces_and_in_enumerations`. The page and the command share this code:
`test_passphrase_in_a_text_without_spaces_or_in_a_list_is_refused`.
