# A partly sent tip was shown as not sent

**Found by** a model tester of the clients. When a mailbox closed during a long tip, the page said "Not sent" and
advised writing the tip again, although the newsroom had its first parts.

**Cause.** The count of saved parts was erased with the sealed tip.

**Fix.** The entry keeps the count. The page shows **Partly sent**, and `resume` says how many parts arrive. The reason
is not stored, since it would show that the recipient is a mailbox that closed.

**Tests.** `long_tip_that_fails_keeps_the_count_of_its_saved_parts`, `test_failed_long_tip_is_shown_as_partly_sent`.
