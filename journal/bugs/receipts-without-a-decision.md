# An entry group that decided nothing signed receipts for 15 s

**Found in** the project's own records. The goal is no receipt from 5 s after a cascade can no longer deliver.

**Cause.** The only timer started when packets began to wait. It had to cover the batch's wait, an epoch's grace and the
agreement together.

**Fix.** A member signs no receipt once its own report has been undecided for 5 s while packets wait, which is longer
than two faulty leaders cause. It signs them after the decision. With default parameters, receipts end 8.5 s after the
first packet of such a batch. Gateways still refuse only after 15 s, so that a slow agreement refuses nobody.

**Cost.** A tip that is posted between those two times is pending instead of saved, until the group decides.

**Test.** `receipts_wait_for_a_decision_from_5_s_after_the_reports`.

**What remains.** More than f members that send heartbeats and acknowledge blocks, but withhold reports, votes or
fragments, cannot be noticed within 5 s. Until their message is overdue, the others see exactly what they see without a
fault: for 8.5 s in the entry group, and for a batch's whole latency if they are in a later group. There the admission
window closes after 60 s. Crashes, cuts, one-way faults, and full or hung disks all show in the heartbeats, within 5 s.
`known_issue_members_that_withhold_only_their_reports_stop_no_receipt_within_5_s` shows the rest.
