# A waiting tip did not survive its newsroom's key change

**Found in** the project's own records. A running program gave up a tip if the old key was closed in one directory
version and the new one listed in a later one. After a restart, any replacement ends the tip.

**Fix of the first case.** The tip waits, and can be discarded, while its mailbox is closed and not retired:
`tip_waits_for_the_key_that_follows_a_closure`.

**The second case stays.** After a restart the program has the tip only sealed to the old key. Sealing it to the new one
needs the text, or a key that opens it, and whoever takes the disk would have the same. Sending it to the old key may
give it to a thief, and shows the newsroom that its source restarted in that minute. So the program says truthfully that
the tip was not sent: `known_issue_stored_tip_does_not_survive_its_newsrooms_key_replacement`.
