# The end of a cascade's service gave a false gap to keys that were listed after its removal

**Found.** A model tester of the operators' tools added a mailbox and replaced a key between the two `cascade remove`
commands. Both inboxes reported missing tips, and `fetch` exited with 1.

**Cause.** An inbox reports an ended cascade for each key that is older than `ended_version`. That was the version that
ended the service, weeks after the last tip.

**Fix.** The authority writes the version after that of the cascade's last batch, which it finds among the exit group's
certificates. Cheaters can only raise it. Inboxes and the format are unchanged.

**Cost.** A few more requests. A cascade that had not drained has no last batch, and keeps the later version.

**Test.** `absent_newsroom_and_lying_relay_neither_block_a_replacement_nor_cost_a_tip`.
