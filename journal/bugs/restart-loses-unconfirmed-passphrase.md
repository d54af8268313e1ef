# A restart and a reload lost a new passphrase without a notice

**Found by** model testers. The page then said "You can close this tab", and the tip left with a passphrase that nobody had.

**Cause.** The program's memory covered a reload, and the tab's covered a restart. Neither restored the other.

**Fix.** A tab hands the passphrases that it shows to each new run. If both have lost one, a tip of an earlier run has a
notice, and the advice to discard it while nothing has left. The program also prints the number of unconfirmed passphrases
when it ends.

**Cost.** The notice is conditional, and also appears for tips without a passphrase. A marker in the outbox would make it
exact, and show a seized disk which tips start a conversation. Sending only after the confirmation would avoid the case,
and silently strand the tip of a source who presses **Send tip** and leaves.

**Tests.** `test_unconfirmed_passphrase_survives_a_restart_and_a_reload`,
`test_lost_passphrase_is_reported_while_its_tip_can_be_discarded`.
