# A group that could not hand a batch over caused no refusal

**Found by** a model tester of the core, with two members killed and a third cut off from the next group.

**Cause.** Only the five holders of a group's last layer send its output, and a receiver needs three. The receiver counted
the heartbeats of all seven members.

**Fix.** It counts only those holders, and only while they can work themselves. Within its own group it no longer counts
members whose disks hang.

**Cost.** None. The refusal names the receiving group.

**Test.** `group_whose_last_holders_cannot_hand_a_batch_over_causes_a_refusal`.
