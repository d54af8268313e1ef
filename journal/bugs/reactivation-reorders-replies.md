# Activating a cascade again reordered replies

**Found.** A model tester of the operators' tools replied in cascade 0, then in cascade 1, and activated cascade 0 again. The
source read the second reply first.

**Cause.** Replies were sorted by their cascade's position in `reply_cascades`, which changes at such an activation. No
order of cascades is right once replies have returned to one.

**Fix.** One newsroom's replies in one cascade keep their certified order. The cascades are merged by the newsroom's times.

**Cost.** A wrong clock then reordered replies after any move, which has [its own entry](fast-clock-reorders-replies.md).

**Test.** `replies_keep_their_order_when_they_return_to_an_earlier_cascade`.
