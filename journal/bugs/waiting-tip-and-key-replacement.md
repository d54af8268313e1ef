# A waiting tip did not survive its newsroom's key change

**Found in** the project's own records. A running program gave up a tip if the old key was closed in one directory
version and the new one listed in a later one. After a restart, any replacement ends the tip.

**Fix of the first case.** The tip waits, and can be discarded, while its mailbox is closed and not retired:
`tip_waits_for_the_key_that_follows_a_closure`.

**The second case has no fix while the disk and the directory are the only inputs.** After a restart, the program can send only what it computes from its disk,
and that is sealed to the new key or to the old one.

- *The new key.* It did not exist when the tip was stored, so the program would have to seal the tip to any key that it
  is given. Whoever takes the disk would give it their own, and read the tip. A key from the user's passphrase avoids
  that, but tips need not have one. Re-encryption by the newsroom needs the old secret key, which may be lost or leaked.
- *The old key.* A leaked one gives the tip to the thief. A lost or retired one loses a tip that has a receipt. And all
  running programs change keys with the epoch, so the newsroom would know that this one was stopped during the
  replacement and started just now. An observer sees who that is.

**Attempt with an announced next key,** as a model tester proposed (commit "Try sealing a stored tip to announced next
keys too", reverted). The directory lists each newsroom's next key, and the outbox seals the tip to that too. A restarted
program does not know which of about 8 newsrooms the tip is for, so it cannot choose between two encryptions. The
attempt stores one for each newsroom that might change, which took 41 KB for a short tip. Against mock members:

| Replacement | Result |
|---|---|
| The recipient's key, or a neighbour's, by the announced one | Saved, for the right key |
| By any other key, as for every newsroom that has announced none | Not sent, as today |
| Two announced ones in one bucket | The user is asked, as today |

So it narrows the issue and does not end it. It was not shipped because it makes two things worse. A second secret, kept
for years, would open every seized outbox. And the field needs a directory format that no released source can read. The
other proposal, a key for the text in the [credential store](outbox-confirms-guess.md), would open the text to anyone in an
unlocked session.

So the program says truthfully that the tip was not sent, and it never had a receipt:
`known_issue_stored_tip_does_not_survive_its_newsrooms_key_replacement`.
