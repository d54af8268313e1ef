# An entry relay that loses its disk no longer answers for a removed cascade

**Found by** a model tester of the operators' tools, from the code. A test reproduced it. It is not fixed, and no code was tried.

**How it shows.** The relay answers inclusion queries with 404, and shows as healthy. Once more than f entry relays of the cascade
have left or lost their disks, a tip that was [pending at the removal](pending-tip-becomes-undecidable.md) can stay unconfirmed. The
source is told so. No tip is lost, and no answer is wrong.

A model tester of the core saw that for 6 of 237 pending tips in two runs with faults, all of which had arrived. A damaged archive
of a removed cascade, and a relay that was paused through the drain, also cost an answer.

**Cause.** Only running members copy epoch archives, and the directory does not list a removed cascade's entry group. A relay with an
empty disk does not know that it was a member, or whom to ask. It could not trust a peer's list of the group either, so a fix needs
those identities in the directory, and a transfer of archives without members.

**Test.** `known_issue_entry_relay_restores_a_removed_cascade_after_a_disk_loss`.
