# `qmix status` says that a restarting group has not finished its key ceremony (open)

**Found by** a model tester of the core, during outages of a group. The group is rightly shown as down, and its members as
recovering.

**Cause.** A member reports batch 0 until its recovery check has passed, and that is the ceremony's batch.

**Not fixed.** Ignoring such members would also hide the ceremony of a new group that lacks a quorum. The member should instead
report the batch that its disk proves. That was not attempted, for lack of time to check the other readers of that number.

**Test.** `known_issue_member_reports_the_ceremony_during_its_recovery_check`.
