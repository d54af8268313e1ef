# A wrong `network` in relay.toml restarted the relay for ever

**Found by** a model tester of the operators' tools.

**Cause.** The mismatch shows only when the directory is loaded, and every error from there on had exit code 1. The
service unit stops restarting only at code 2.

**Fix.** A relay that has no directory of its network, and gets one of another, exits with 2 and names the setting. Other
invalid files still give 1, since the mirror may recover.

**Test.** `relay_with_a_wrong_network_exits_with_the_code_that_prevents_a_restart`.
