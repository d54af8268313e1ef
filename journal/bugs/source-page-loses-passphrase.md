# A reload lost a new passphrase, and three smaller faults of the source's page

**Found by** a model tester of the pages group. After a reload during "Encrypting…", the tip left with a passphrase that
was never shown. A key pressed in that time left the sent text in the form. Waiting tips named a time while the network
was down. A lone surrogate gave a parser's message.

**Cause.** Only the tab had the passphrase. The form was cleared only if its text was unchanged.

**Fix.** The program keeps a new passphrase in memory until its user has confirmed it, and every tab shows it until
then. The text is read-only during a submission. The page names no time after a refused slot, and selects an incomplete
character.

**Cost.** Whoever opens the page before the confirmation sees the passphrase, as on a tab that was left open.

**Tests.** `test_passphrase_survives_a_reload_until_it_is_written_down`,
`test_refused_slots_are_shown_for_cover_and_for_waiting_tips`, `test_incomplete_character_is_named`.
