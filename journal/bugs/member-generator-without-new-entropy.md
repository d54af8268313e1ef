# A member's random generator took no new entropy

**Found by.** The project's own records listed it, together with the missing test of a failed fsync.

**How it showed.** By reading: one image of a relay's memory predicted all its later contributions to reseeds until it
restarted.

**Cause.** The generator was seeded only at the start.

**Fix.** The relay passes 32 bytes from the operating system to each member every 10 s, and the member hashes them into
the generator's key. The simulator passes none, and stays deterministic.

**Cost.** None measured.

**Test.** `running_member_gets_new_entropy` and `state_of_the_random_generator_does_not_predict_it_after_new_entropy`
use the new input, so they do not compile without the fix. `failed_sync_delays_effects_and_loses_nothing` makes the
syncs of records, secrets and blobs fail and drop the unsynced writes. It found no defect.
