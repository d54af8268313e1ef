# A file with two passphrases was not refused

**Found by** a model tester of the clients. With one passphrase on a single line and another with a word per line,
`send --follow-up` used the first. That linked the text to a tip that the source had kept apart.

**Cause.** The notes were searched only if no whole line was a passphrase. Another instance: a text with one colon was
parsed from that colon, and a passphrase before it was ignored as a label.

**Fix.** The other lines and the labels are always searched, and two different results are refused.

**Cost.** If a file has one passphrase twice, and a note's word touches the copy that is not a whole line, those words pass the
checksum once in 256 times. The file is then refused.

**Test.** `second_passphrase_is_ambiguous_in_any_layout`.
