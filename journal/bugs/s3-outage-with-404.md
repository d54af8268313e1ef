# An S3 outage with status 404 made a restored inbox skip tips

**Found by** a model tester of the operators' tools, with relays as separate processes.

**How it showed.** The members' common provider answered 404 to every request. After 30 s, all members reported their archived
pages as deleted, and a restored inbox got none of its three tips.

**Cause.** A 404 counted as a lost object. Only for a directory did the store first check that the archive was present.

**Fix.** For S3 it counts only if the store can then write and read its probe object. Otherwise it is an outage.

**Cost.** Three more requests for each read of a lost object. An archive that takes no writes has its lost objects replaced only later.

**Test.** `s3_server_that_answers_404_to_everything_has_lost_no_object`.

A single 404 was [a further bug](sporadic-s3-404-counts-as-loss.md).
