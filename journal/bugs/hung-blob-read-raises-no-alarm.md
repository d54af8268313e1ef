# A member with a hung read of an epoch archive showed as healthy

**Found by** a model tester of the core, with relays as separate processes.

**How it showed.** Reads of one archive blocked. The entry member then answered no inclusion query and wrote no further archive,
and `/health` gave 200.

**Cause.** The periodic check and one query took both slots for background jobs. The relay timed its writes, but not the reads
of jobs.

**Fix.** Those reads are timed too. While one has taken over 3 s, the member raises an alarm and counts toward no quorum.

**Cost.** Such a member refuses tips, although it could still mix them.

**Tests.** `member_with_a_hung_archive_read_refuses_tips`, `member_with_a_hung_read_refuses_tips`.

**Other instances.** The periodic check of the other blobs was not timed either, and now is.
