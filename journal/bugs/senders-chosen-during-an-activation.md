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

**A drained member** must not follow a decision. One member with an old directory and f cheaters can decide an activation,
and `cascade remove` relies on drained members, so following could lose saved tips. Instead, each heartbeat states a
version from which on the cascade is known to have been active. A member that gets such a statement above its own version
from f+1 members acts as if it had that version, and repeats the statement. Cheaters can choose only once f+1 honest members
acknowledge blocks, and the statements of those make the others follow. A member with the newest version never follows, and
`cascade remove` counts no other. It costs 8 bytes in each heartbeat. The relay also asks its group for the version.

**Tests.** `byzantine_member_cannot_choose_the_senders_while_a_drained_member_lacks_an_activation`,
`member_that_follows_a_false_statement_makes_the_other_drained_members_follow`,
`member_that_followed_its_peers_drains_only_after_the_batch_of_its_last_tip`,
`drained_member_follows_an_activation_from_the_heartbeats_of_its_group`,
`drained_members_acknowledge_nothing_even_if_the_log_activates_the_cascade`.

A model checker noted that a false statement by more than f members would be repeated for ever, and prevent every later drain.
So a member repeats at most the version after its own (`cascade_drains_after_more_than_f_members_stated_a_false_activation`).

**What remains.** If the honest members that lack the activation have different older versions, cheaters can state one in
between, which only some of them follow. The others cannot tell that from an activation that their own version has reversed.
Following only equal statements moves the gap to members with different newer versions. Only the signed directory closes
it, so cheaters can choose for the time of its download:
`known_issue_byzantine_member_chooses_the_senders_if_drained_members_have_different_versions`.
