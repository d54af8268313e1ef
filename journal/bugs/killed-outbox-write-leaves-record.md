# A kill during a write left the tip in the outbox for ever

**Found by** a model tester of the source group. After a signal between the creation and the rename of an entry's
temporary file, that file kept the sealed tip, its hash and the real time. Lock files of killed runs stayed too.

**Cause.** The temporary file had a random name, and only `*.json` was ever listed.

**Fix.** It is `<name>.tmp`, has the fixed time before the rename, and is removed by whoever takes the entry's lock.
Opening the outbox removes the files of entries that do not exist, and the temporary files of earlier releases. Lock
files get the fixed time too, and reads reset the access time.

**Test.** `files_of_a_killed_write_are_removed`.
