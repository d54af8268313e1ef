# A relay that is cut off keeps the seeds of epochs that end meanwhile (open)

**Found by** a model tester of the core, by reading, and reproduced by the test below. The same holds for a relay that is
suspended because it cannot write.

**Cause.** A member erases a seed once it learns that the epoch's last batch has left its group.

**Why no fix is possible.** A member that receives nothing cannot tell whether its group has moved on or has stopped. If
it has stopped, saved tips wait for exactly these seeds. Erasing them after any timeout would lose those tips in a
longer outage. While the group moves on, at most f members are cut off, and their seeds alone open nothing.

**Test.** `known_issue_member_that_is_cut_off_erases_no_seeds`.
