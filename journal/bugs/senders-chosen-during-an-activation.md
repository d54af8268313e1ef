# Cheaters chose the senders while a member lacked an activation

**Found by** a model that read the code, and reproduced by the first test below: the victim's batch had no other sender.

**Cause.** A member acknowledged blocks only once its own directory had activated the cascade. With one or two honest
members behind, a certificate needs the cheaters, who sign only the blocks of their choice.

**Fix.** A member whose directory has the cascade on standby follows the activation that its group has decided. A new
cascade's first epoch counts as active without a decision, so a standby cascade now ends it at once, and its gateways
answer `NotReady` until then. Neither the ledger nor a stored format changes.

**Cost.** A new standby cascade decides two batches of cover before it is healthy.

**Tests.** `byzantine_member_cannot_choose_the_senders_while_one_member_lacks_an_activation`,
`byzantine_member_cannot_choose_the_senders_at_the_first_activation_of_a_new_cascade`,
`member_that_followed_an_activation_follows_the_next_deactivation_and_drains`.

**A drained member** could at first not follow a decision. One member with an old directory and f cheaters can decide an activation,
and `cascade remove` relies on drained members, so following could lose saved tips. Instead, each heartbeat states a
version from which on the cascade is known to have been active. A member that gets such a statement above its own version
from f+1 members acts as if it had that version, and repeats the statement. Cheaters can choose only once f+1 honest members
acknowledge blocks, and the statements of those make the others follow. A member with the newest version never follows, and
`cascade remove` counts no other. It costs 8 bytes in each heartbeat. The relay also asks its group for the version.

**Tests.** `byzantine_member_cannot_choose_the_senders_while_a_drained_member_lacks_an_activation`,
`member_that_follows_a_false_statement_makes_the_other_drained_members_follow`,
`member_that_followed_its_peers_drains_only_after_the_batch_of_its_last_tip`,
`drained_member_follows_an_activation_from_the_heartbeats_of_its_group`.

A model checker noted that a false statement by more than f members would be repeated for ever, and prevent every later drain.
So a member repeats at most the version after its own (`cascade_drains_after_more_than_f_members_stated_a_false_activation`).

**Members with different versions.** Cheaters could still state a version between those of two honest members, so that only
one followed. A member that already had the next drain did not follow either. Following only equal statements would move the
gap to members with different newer versions. So drained members now follow the decision too, and the removal has another
safeguard: a member reports that it is drained only while the epoch's keys name its own version. No honest member with an older
one votes for an activation then, so any later activation needs a newer version. The statements remain, because they make a
relay fetch that version, and members of the previous build need them.

**Cost.** After each further version, a drained cascade ends two epochs before it is drained again, under 15 s in the entry
group's test harness. That needs all three groups.

**Tests.** `byzantine_member_cannot_choose_the_senders_if_drained_members_have_different_versions`,
`byzantine_member_cannot_choose_the_senders_while_one_member_has_the_next_drain`,
`drained_cascade_is_drained_again_within_two_epochs_of_a_new_version`.
`members_report_no_drain_while_an_older_version_can_activate_the_cascade` replaces a test of the earlier safeguard, with the same
attack. A group without `ActiveVersion` records now also drains in epoch 2 instead of 1.

**Regressions,** found by a model checker on real relays. None loses a tip, so the fix of the tracing hole stays.

- While the entry members run both builds, `qmix status` can show a drained cascade as draining.
- [A further version delayed or prevented the removal](version-undid-a-drain.md).
