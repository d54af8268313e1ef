# An unreadable output file kept a relay from starting

**Found.** A model tester of the core made every read of one file fail with EIO, as a bad sector does.

**Cause.** Loading passed every I/O error on, and the relay exited.

**Fix.** The store logs the file's path and starts without it. It refills the batch like any other gap, and tries the
file again every 2 s until then, since the error may pass.

**Cost.** None.

**Tests.** `store_starts_with_an_unreadable_output_file_and_reads_it_later`.
