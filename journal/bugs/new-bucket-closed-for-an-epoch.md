# Cheaters could keep a new bucket closed for one more epoch

**Found by.** A model tester of cheating members, with a patched cheater among unchanged relays. This was a lead from
reading the code.

**How it showed.** By reading: while honest exit members differ in their directory version, two cheaters can have the
keys name the new version with the old number of buckets. The early epoch ends then stopped.

**Cause.** The median is taken for each field, and the early ends looked only at the version.

**Fix.** They continue, within the same limit of six, while the keys lack the bucket of a mailbox. A different median
would have changed the ledger of decisions that are in flight at an upgrade.

**Cost.** None.

**Test.** `epoch_ends_early_if_its_keys_name_the_version_of_a_mailbox_without_its_bucket`.
