# Lowering `admission_rate` could block a member's transfers

**Found by** a model that read the code, and first reproduced by the test below.

**Cause.** The limit on a peer's shards of unknown size followed the directory at once. Shards that were stored under
the higher limit then displaced that peer's headers, which alone reserve their memory.

**Fix.** The limit never falls while the relay runs. The shards are only in memory, so a restart resets both.

**Cost.** The memory bound of the higher rate applies until the next restart.

**Test.** `shards_that_were_stored_under_a_higher_admission_rate_do_not_block_a_header`.
