# Short epochs raise the reply quota, and a flood delays reply downloads

**Found.** Both were documented limits. The quota is not fixed, and the flood has
[its own entry](reply-download-flood.md), which replaces what this one says about it.

**Cause.** A reply file must be the same at all honest members, so it depends only on certified data. No certificate has
a time, and so the quota is 16 replies in 144 epochs. Cheating entry members can halve the epochs. Requests for files
are anonymous and share one queue, whose rate leaves the uplink to the tips.

**Fix.** None in the exit group. Members that used their own clocks would sign different files at the end of each day,
and replies would stop. A daily quota needs a time on which the entry group agrees, in every batch certificate. A member
also cannot prefer a source's download to a flood's without identifying the source, and a proof of work would only set
the flood's price. Web mirrors serve the same files without this queue.

**Tests.** `known_issue_quota_holds_for_a_day_however_short_the_epochs_are`,
`known_issue_download_does_not_wait_behind_a_flood_of_downloads`.

**What remains.** Neither loses or forges a reply. A newsroom's key can publish up to twice its quota, and a source
without a mirror waits until the flood ends.

**An attempt in the entry group.** Members repaid each early end by making the following epochs up to 10% longer. In a
model of five days, one cheater of four asked each honest member in turn for early ends. Without repayment, 144 epochs
took 22.5 hours on the first day and 23.7 on later ones. With it they took 24.0, but the cheater could make epochs last 11
minutes, which delays every reply and the erasure of keys. That costs more than 1 to 7% of further replies, so it was not
kept. It would not pass the test either: two quotas fit around the end of any period, also without cheaters.
