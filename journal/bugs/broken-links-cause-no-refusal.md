# Broken links that stopped a group's agreement caused no refusal

**Found by** a model tester of the core. With one middle member killed and three links cut, 32 of 35 tips got receipts,
the last after 72 s.

**Cause.** Each member still heard five, which was all that its heartbeat said. But votes are not forwarded, so no
proposal got five commit votes.

**Fix.** A heartbeat names the members that its sender does not hear. From these, each member computes whether the
proposals of a quorum can be committed, and otherwise reports its group as without a quorum. Requiring five fully
connected members would have been simpler, but three broken links would then stop a group that works.

**Cost.** A heartbeat field. A group in which only some leaders could succeed refuses tips. That takes more than f faults.

**Test.** `broken_links_cause_a_refusal_only_if_they_stop_the_agreement`.
