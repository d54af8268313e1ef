# A failed sync deleted a batch instead of retaining it

**Found by** a model tester of the core, whose exit members failed every fsync for 16 s while the newsrooms fetched.

**Cause.** An acknowledged output file was deleted whenever its move to `retained/` failed. That was meant for a full disk.

**Fix.** The file stays for the next round, unless the disk or the quota is full, or the store has no space to retain it. A file
whose move succeeded is indexed even if the sync of its directory fails.

**Cost.** While the fault lasts, the files stay in `outputs/`, and each round tries all of them. The alarm stays.

**Test.** `output_file_that_cannot_be_retained_is_kept_until_it_can`.
