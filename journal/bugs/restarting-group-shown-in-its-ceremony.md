# `qmix status` said that a restarting group had not finished its key ceremony

**Found by** a model tester of the core, during outages of a group. The group was rightly shown as down, and its members as
recovering.

**Cause.** A member reports batch 0 until its recovery check has passed, and that is the ceremony's batch.

**Fix.** A member's status has `has_ceremony_proof`, which its disk or a reply to its check sets. So a new group that lacks a
quorum still shows its ceremony. `open_batch` is unchanged, since the backlog alert subtracts `retired_batch` from it.

**Cost.** One field in `/v1/status`. A relay without it is read as before.

**Tests.** `member_reports_no_unfinished_ceremony_during_its_recovery_check`,
`recovering_group_has_finished_its_ceremony_if_three_members_have_a_proof`.

**Other instances.** Two wiped members among only four that answered gave the same line. It now needs f+1 members that are
in the ceremony (`two_wiped_members_are_no_unfinished_ceremony_while_three_others_do_not_answer`). `/health` uses the new field too.
