# A relay that is cut off keeps the seeds of epochs that end meanwhile (open)

**Found by** a model tester of the core, by reading, and reproduced by the test below. The same holds for a relay that is
suspended because it cannot write.

**Cause.** A member erases a seed once it learns that the epoch's last batch has left its group.

**The attempt.** In a prototype, a member erased the open epoch's seeds after one epoch duration without f+1 peers. The test
below then passed, but `saved_tip_arrives_after_all_links_were_down_for_many_epochs` lost its saved tip. No timeout avoids
that: a member that receives nothing cannot tell whether its group has moved on, or has stopped and needs these seeds.

**Not built.** Such a member could encrypt its seeds under a key that its group holds in shares, and erases with the epoch.
To resist f cheaters and f seized members, the key needs 2f+1 shares. After a long outage, the seeds would then need 2f+1
intact disks instead of one for each layer, which trades this leak for a loss.

While the group moves on, at most f members are cut off, and their seeds alone open nothing.

**Test.** `known_issue_member_that_is_cut_off_erases_no_seeds`.
