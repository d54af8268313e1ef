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

A model tester named two designs with a further input, and neither was built. The directory could list each newsroom's
next key in advance, which takes a new format and a second key that every newsroom keeps offline. Or the system's
credential store could hold a key for the text, which opens it to anyone in an unlocked session.

So the program says truthfully that the tip was not sent, and it never had a receipt:
`known_issue_stored_tip_does_not_survive_its_newsrooms_key_replacement`.
