# A discarded tip arrived, whole or in part

**Found by** model testers of the pages and leads groups. Discard removed a long tip's row without a message although
its first part had just left. If the file of a tip in a slot could not be deleted, the tip vanished from the list, and
the next run sent it. A discarded tip also kept its passphrase on the page.

**Cause.** The request did not say what the user had seen. The status was removed before the file.

**Fix.** The request carries the number of saved parts that the row showed, and fails if there are more. The page then
says what has left. A tip whose file cannot be deleted stays listed as **Not deleted**, is not sent, and the deletion is
retried every 2 s. A passphrase card names its tip, and goes with it if nothing has left.

**Tests.** `discard_fails_if_a_part_has_left_that_the_user_has_not_seen`,
`tip_whose_discard_fails_stays_listed_and_is_deleted_later`, `test_discard_of_a_long_tip_says_what_has_left`,
`test_discard_removes_the_passphrase_of_its_tip`.

**Other instances.** Discarding an unconfirmed tip now says that it may have arrived.
