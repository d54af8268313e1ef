# Damage in a version field of the bucket store blocked every start

**Found.** Two model testers zeroed the first sector of an output file. The relay exited at each start, and named a
format version 0.

**Cause.** Every version other than 1 counted as a newer format. The field has no checksum.

**Fix.** Each version of an output file or the backlog is twice the last, so that no single flipped bit gives the next
one. That one is always refused: 2 for an output file, and 4 for the backlog, which is now at 2. Other values up to 255
are refused unless the rest of the file has the current layout. Anything else is damage: an intact file is used, and any
other is refilled. Pages are verified against certificates anyway, so a wrong guess serves nothing wrong.

**Cost.** Damage that writes exactly the next version, or a small value together with a broken layout, still stops the
relay, with a message that names the file.

**Tests.** `flipped_bit_in_a_version_field_loses_nothing`, `output_file_with_an_overwritten_first_sector_is_refilled`.

**Other instances.** The backlog's `user_version` had the same defect. Archived objects and reply files with another
version were already refilled.
