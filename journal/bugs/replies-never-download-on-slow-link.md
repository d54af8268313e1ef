# Replies never finished downloading on a slow link

**Found by** a model tester as a lead, and reproduced by a model developer with mock relays. A response holds about
1 MiB of reply files and must arrive in 60 s. Below 140 kbit/s every request timed out, and the source was told for ever
that an answer may be missing.

**Cause.** The source always requested all missing files, and dropped a member after a timeout.

**Fix.** After a timeout without hedged requests, it requests one file, and doubles that number after each response
within 15 s. A single file must still arrive in 60 s.

**Test.** `reader_requests_fewer_files_after_a_timeout`.
