# One bad sector in the records kept a relay from starting

**Found by.** A model tester of the second round, with relays as separate processes.

**How it showed.** With reads of `records` failing with EIO, every start exited with "Input/output error", and the
message named no file.

**Cause.** Only a failed checksum or an invalid record led to a recovery from the group.

**Fix.** The relay reads its records and secrets three times. If EIO persists, it treats them like invalid records: it
keeps them until 2f+1 other members are healthy, and then sets them aside. Other errors, such as a missing permission,
still stop the start, and name the file. The log is now renamed before the secrets are erased, since a bad sector may
take no write.

**Cost.** A read error that lasts over a second at the start costs the member its state, but only while its group can
spare that.

**Test.** `member_with_unreadable_records_recovers_from_its_group`.
