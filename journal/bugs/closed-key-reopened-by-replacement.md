# A leaked key that was closed in the draft of its replacement still got tips

**Found by:** a model tester of the operators' tools.

**Symptom:** After `replace`, `close` and `replace` in one draft, the old key opened 8 of 8 later tips. The review
printed the same lines as for the right order.

**Cause:** `close` changed only the newest entry, and left the replacement flag on the old one.

**Fix:** `close` clears the flag on every entry of the name, and `show` says whether a key closes at once.

**Test:** `closure_covers_a_key_that_the_draft_has_already_replaced`.
