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

**What remains.** A drained member must not follow. One member with an old directory and f cheaters can decide an
activation, and `cascade remove` relies on drained members, so following could lose saved tips. The versions in the
reports do not help, since cheaters choose theirs. Only the signed directory proves a reactivation. So the relay now
asks its whole group for it as soon as the activation is decided, instead of waiting for gossip
(`drained_member_asks_for_the_version_of_a_decided_activation`,
`relay_asks_its_group_for_the_version_of_a_decided_activation`). Cheaters can choose for the time of that download:
`known_issue_byzantine_member_chooses_the_senders_while_a_drained_member_lacks_an_activation`. Putting the cascade on
standby first avoids it. An activation that is published before a new cascade is healthy is not followed either.
