# One cheater delayed each archive of a wiped member by 15 s

**Found by** a model tester of the core, by reading, and reproduced by the test below. For a week of archives, that adds
four hours in which the member counts as faulty.

**Cause.** Each chunk was requested from one holder, until its timeout.

**Fix.** After 2 s, the idle holders are asked for it too.

**Cost.** A late chunk may be sent by several holders.

**Test.** `member_that_withholds_a_chunk_does_not_delay_an_archive_by_its_timeout`.
