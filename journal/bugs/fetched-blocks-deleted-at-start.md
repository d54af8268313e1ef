# Every start deleted the fetched blocks of a decided batch

**Found by.** A model tester of the agreement and recovery, with relays as separate processes.

**How it showed.** During an outage of the middle group, all seven entry members held a block. After a restart of the
group only two did, a fetch needs three, and the cascade stopped with a saved tip in it.

**Cause.** The start kept a block only if the lane's record named it. A member that learns of a block from a decision
never writes that record.

**Fix.** The member deletes unclaimed blocks only after it has replayed its decisions. Also, an object with a certified
digest that the transfers have not delivered within 15 s is fetched whole from any one holder. That reuses the download
of epoch archives, which is now the module `repair`.

**Cost.** The peer protocol changed. A transfer that takes over 15 s may be accompanied by one whole copy, in the
uplink's lowest class.

**Test.** `fetched_block_of_a_decided_batch_survives_a_restart` and the three tests `one_copy_of_*`. All fail without
the fix.

**Other instances.** The start deletes no input, hash list or archive that a later decision could need. Of two forks at
one height it keeps one, and the member is shown as recovering until it has the certified one.
