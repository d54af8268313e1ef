# Members that shared an S3 bucket went unnoticed

**Found.** It was a documented limit: with one account and a prefix for each member, one operator can delete all copies
of a tip.

**Cause.** A relay looked for other members' objects only below its own prefix.

**Fix.** Every 10 minutes it also searches up to 100 prefixes of the whole bucket. If it can read another member's
object, it raises the alarm and keeps new pages on its disk.

**Cost.** A few listings every 10 minutes.

**Tests.** `another_members_objects_under_another_prefix_raise_an_alarm`.

**What remains.** Separate buckets in one account go unnoticed
(`known_issue_another_members_bucket_in_the_same_account_raises_an_alarm`). Members could compare keyed hashes of their
credentials, but that publishes a verifier of each secret, and misses an account with one key for each relay. S3 does
not tell a key who else has rights to its bucket, so no check by a relay can be complete.
