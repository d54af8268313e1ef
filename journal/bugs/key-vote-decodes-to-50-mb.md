# A key vote of 512 KiB decoded to about 50 MB

**Found by.** A model tester of cheating members, with a patched cheater among unchanged relays. This was a lead from
reading the code.

**How it showed.** A vote's list of keys can hold one byte per absent key, and each takes the size of a key in memory.
The test shows that a list of any length decoded.

**Cause.** The length was checked only after decoding.

**Fix.** The decoder refuses more than 255 keys.

**Cost.** None.

**Test.** `vote_with_more_keys_than_any_group_has_layers_does_not_decode` fails without the fix.
