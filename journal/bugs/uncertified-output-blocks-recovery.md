# A removal during a batch left exit members recovering

**Found by** a model tester of the core, with relays as separate processes.

**How it showed.** The version that removed a drained cascade arrived between the output and the certificate of a cover batch. All seven
exit members then answered 503 on `/health`, also after a restart. No tip was lost.

**Cause.** The reopened store waited for every batch that it knew, also for an output that nobody would certify.

**Fix.** It waits only for batches up to the latest certificate, as it does for outputs that it has stored since its start.

**Cost.** None. The file stays until the cascade's directory is deleted.

**Test.** `uncertified_last_output_does_not_keep_a_store_recovering`.
