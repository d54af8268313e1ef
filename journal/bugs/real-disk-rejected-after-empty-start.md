# A start on an empty directory made the real disk old

**Found by.** A model tester of the agreement and recovery, with relays as separate processes.

**How it showed.** Three members of a group started once on an empty data directory, and then returned with their
untouched disks. All three abstained for good, and a saved tip never arrived.

**Cause.** The run on the empty directory sent a higher watermark at once, although an abstaining member signs nothing
that can conflict. The real disk was then older than that watermark.

**Fix.** A member sends no watermark before its first voting batch. Its log index meanwhile stays half a gap above the
highest watermark that it saw. That is above what a cheater may have withheld, and below the first watermark of the real
disk, so each of the two disks is old once the other has signed. A marker file that `relay init` writes was the
alternative. It would have changed the documented repair of a lost disk, and would not help with a wrong backup.

**Cost.** None measured. If five members of a group start on empty directories together, their checks can answer each
other, and the rollback is not detected. That limit is unchanged.

**Test.** `group_resumes_when_disks_return_after_a_start_on_empty_directories` fails without the fix.
`disk_is_old_once_the_member_has_signed_from_another_one` guards the safety side.
