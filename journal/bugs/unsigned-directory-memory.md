# One unsigned directory file allocated 520 MiB

**Found by:** a model tester of privacy.

**Symptom:** A 16 MiB upload with 1.4 million maps of one entry took a relay to 564 MiB, and 60 incomplete uploads to
1,777 MiB. A mirror could do the same to a source.

**Cause:** A file is decoded before its signatures are checked, and 12 bytes became a tree node of about 350. Uploads
shared the budget of 1 GiB for responses.

**Fix:** Decoding refuses more than 1,024 cascades, 8 groups, 128 named parameters and 101 authority sets before it
reads an item. Uploads have a budget of 64 MiB. Verifying before decoding is not possible, since the signing keys and
the end of the signed part are inside it.

**Test:** `lists_that_take_far_more_memory_than_bytes_are_refused_by_their_length`,
`incomplete_uploads_of_80_mib_close_the_oldest_connection`.

**Other instances:** By arithmetic, the items of the other lists take at most about three times their encoded size.
