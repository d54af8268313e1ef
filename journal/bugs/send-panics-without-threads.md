# `source send` panicked when the system had no more threads

**Found by** model testers, in 7 of about 4,800 parallel runs. Their output is lost, so the cause is inferred: a limit on
processes reproduces a panic.

**Cause.** Each run started two threads per core. Five calls panic if the system refuses one: Tokio's workers, its first
blocking call, rayon's global pool, the writer of standard error, and the thread that answers other commands' probes. The
first blocking call and the pool came after the first request.

**Fix.** `send` and `resume` start two workers, one permanent blocking thread and at most four for rayon before they do
anything else, and exit with 3 if that fails. Tokio queues later blocking calls for the permanent thread. Without its
writer, standard error is written directly. A refused thread for probes ends the run with 1, before any post.

**Test.** `test_send_saves_its_tip_or_names_the_lack_of_threads` tries each limit from 1 until a run succeeds.
