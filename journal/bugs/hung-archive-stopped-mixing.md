# A hung archive directory stopped the relay's mixing

**Found.** A model tester who followed up error reports made archived objects block, and abandoned 600 reads at each of
three members. The cascade stopped.

**Cause.** A blocked call keeps its thread, but its read slot was released when the request was dropped. The threads
came from the pool of 512 on which the relay runs its jobs and writes.

**Fix.** Each request to the archive runs in a task of its own, which holds one of 48 permits until the call returns.
Its caller waits for at most 35 s, or 10 minutes for a listing.

**Cost.** A hang takes up to 48 threads for each store.

**Tests.** `hung_archive_leaves_blocking_threads_to_the_relay`.

**Other instances.** Uploads, deletions and listings had no timeout, and opening the directory blocked the relay's
start. All now have one.
