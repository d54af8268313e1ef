# A 404 of an S3 outage kept a relay from starting

**Found by** a model tester of the operators' tools, whose relay stayed down after a disk loss during an S3 outage.

**How it showed.** `relay run` exited with code 2, after which the unit file does not restart it.

**Cause.** A relay with an empty data directory has no record that its archive settings have worked. Its check took any 404 for a
wrong bucket name.

**Fix.** Only S3's error code `NoSuchBucket` counts as that. After any other 404, the relay starts and raises an alarm. A provider that
itself denies the bucket or the credentials still prevents a first start, because a wrong setting gets the same answer.

**Cost.** An `AWS_ENDPOINT` that names an ordinary web server causes an alarm instead of a refusal, like one that is unreachable.

**Test.** `status_404_is_a_misconfiguration_only_if_it_names_the_bucket`. The tests' S3 server now sends that code for a missing bucket,
as S3 does, and `s3_archive_is_checked_survives_a_move_and_serves_an_absent_newsroom` still requires the refusal.
