# A damaged outbox entry was reported as saved

**Found by** a model tester of the source group. One flipped bit in the sealed tip gave a receipt and exit code 0, and
the newsroom could not decrypt the tip.

**Cause.** Entries had no checksum, and a source cannot decrypt its own tip.

**Fix.** Format 4 has a checksum over all fields, which is verified before `format_version` is read. A damaged entry
stays on disk. The page names it, and `resume` exits with 1, or with 4 after a read error. `send` refuses new tips until
the file is deleted, since it cannot tell whether one repeats the damaged one. Entries of earlier formats get their
checksum at their next write.

**Tests.** `entry_with_a_flipped_bit_is_neither_sent_nor_taken_for_another_tip`,
`test_resume_reports_a_tip_that_another_process_has_or_that_is_damaged`.

**Other instances.** The directory cache is signed. A damaged address file costs only the open tabs.
