# A quorum that started on empty directories confirmed its own disks

**Found by** a model that read the code, and reproduced by the test below. It takes 2f+1 members that start together
without their volumes, as after a power cut.

**Cause.** The recovery check ended with the first 2f replies. The empty members gave those to each other before an
intact one had reconnected. They then signed from batch 0 again, and their watermarks could outrank their real disks.

**Fix.** If neither its disk nor a reply shows a decision, a member waits up to 5 s for the remaining members.

**Cost.** A new group with a member down starts its key ceremony 5 s later.

**Test.** `quorum_on_empty_directories_waits_for_the_member_that_has_its_disk`.

**What remains.** If no intact member is reachable, the group cannot be told from a new one.
