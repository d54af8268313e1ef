# Cheaters choose the senders while a member lacks an activation (open)

**Found by** a model that read the code, and reproduced by the test below.

**Cause.** A member acknowledges blocks only once its own directory has activated the cascade. With one or two honest
members behind, a certificate needs the cheaters, who sign only the blocks of their choice. It lasts until the version
has spread, normally for seconds.

**Why it is open.** A member could follow the decided stage instead of its directory. But a new cascade's first epoch
counts as active without a decision, so a standby cascade would take packets. And a member that has reported itself as
drained must never acknowledge again, or a removal could lose tips. A fix needs a decided activation for the first
epoch, which changes the ledger, and a reactivation that only follows a standby state.

**Test.** `known_issue_byzantine_member_cannot_choose_the_senders_while_one_member_lacks_an_activation`.
