# Damage in a version field kept a relay from starting

**Found by.** A model tester of the agreement and recovery, with relays as separate processes. The same tester read the
two related defects below.

**How it showed.** One flipped bit in a blob's version made every start fail with "has format version 0". A read error
on any blob did the same, and release 0.2 started on the data of 0.3, whose new records it takes for invalid.

**Cause.** No checksum covered the version, and 0.3 had not raised it.

**Fix.** The field's upper two bytes repeat the version minus 1, which is 0 in the files of earlier releases. A mismatch
is damage. Testing the checksum under the current version was the alternative, but a newer release with the same framing
would pass that test and be discarded. The versions of all files are checked before any is discarded. An unreadable blob
is skipped and left on the disk. The format is now 2, and the record log is rewritten before its first new frame, so
that earlier releases refuse it.

**Cost.** Earlier releases name the version as 65538. A file of a newer release whose version field is also damaged
counts as damaged.

**Test.** `damaged_version_counts_as_damage`, `one_newer_file_keeps_the_others_from_being_discarded`,
`first_write_makes_earlier_releases_refuse_the_log` and `unreadable_blob_is_kept_and_does_not_block_the_start`. Two
older tests made a "newer" file by changing one byte, which is exactly this damage. They now write both halves of the
field, and assert the same.
