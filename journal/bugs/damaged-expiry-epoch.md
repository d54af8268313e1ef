# A changed digit in `expiry-epoch` expired reply files early

**Found.** A model tester of the exit group suspected it from the code, and a test reproduced it.

**Cause.** The file had one number and no check, and the expiry epoch never decreases. A member with a raised one deleted all
but the newest 2,016 files, and with two cheaters it made its peers do so. With short epochs, those are under 14 days.

**Fix.** The file has the number twice, and the lower copy counts. The single number of 0.3 is converted at the start.

**Cost.** None.

The file has no version field, and its number of lines tells the formats apart.

**Tests.** `no_changed_byte_raises_the_stored_expiry_epoch` and `expiry_epoch_of_every_release_keeps_its_meaning`.
`replies_outlast_any_number_of_epochs_and_expire_after_14_days` covers a store of 0.2, which has no such file.

**Other instances.** The floors, the evicted batch and the archive's member index are stored twice already. A damaged file of
the floor history is one false vote among the f+1 that an expiry needs.
