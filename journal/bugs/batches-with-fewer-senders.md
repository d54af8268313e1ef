# A delaying leader, or a change of cascades, was said to shrink a batch's senders

**Found in** the project's own records, which listed both as limits.

**The leader.** It does not reproduce. A batch's wait starts with the previous batch's reports, not with its decision, and
a late report cannot name the blocks that were cut after those. In
`leader_that_delays_its_batch_leaves_the_next_one_its_senders`, a leader stalls for 3.6 s and then names every block that
it may. The next batch had 75 senders against 80 in an earlier one under load, and 183 against 145 on a quiet cascade. The
threat model's sentence was out of date.

**A change of cascades.** While two cascades are open, each has half of the senders, as with any two active ones. No rule
avoids that without refusing tips. Relays and sources learn a version at different times and have no common clock, so
one cascade cannot close at the moment when the other opens. Either both are open for a while, or neither is, and the
authority chooses by the order of `cascade drain` and `cascade activate`. No cheater influences the split.
