# Members that shared an S3 bucket went unnoticed

**Found.** It was a documented limit: with one account and a prefix for each member, one operator can delete all copies
of a tip.

**Cause.** A relay looked for other members' objects only below its own prefix.

**Fix.** Every 10 minutes it also searches up to 100 prefixes of the whole bucket, and of up to 32 other buckets that its
credentials can list. If it can read another member's object, it raises the alarm and keeps new pages on its disk.

**Cost.** A few listings for each bucket every 10 minutes. Members that share an account stop archiving.

**Tests.** `another_members_objects_under_another_prefix_raise_an_alarm`,
`another_members_bucket_in_the_same_account_raises_an_alarm`.

**Independent check.** A model tester found that the alarm counted as an outage. Members with a shared account were
"recovering" for good, which blocked `cascade remove`. It is now only an alarm
(`shared_archive_raises_an_alarm_but_is_no_outage`).

**What remains.** S3 does not tell a key who else has rights to its bucket. So no relay can notice an account in which
each key reaches only its own bucket. Members could compare keyed hashes of their credentials, but that publishes a
verifier of each secret, and misses that case too.
