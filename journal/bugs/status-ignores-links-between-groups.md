# `qmix status` showed members without links to the next group as healthy

**Found by** a model tester of the operators' tools. With five such members no tip was accepted, and the command exited
with 0.

**Cause.** It read only which members of the same group a member reaches.

**Fix.** A member is degraded if it cannot reach more than f members of an adjacent group that their own group reaches.
It is down if those are a quorum. f members that refuse connections thus cause no finding about another.

**Test.** `member_without_links_to_the_running_members_of_the_next_group_is_down`.
