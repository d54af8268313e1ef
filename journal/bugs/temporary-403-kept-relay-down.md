# A temporary 403 from S3 kept a relay down

**Found.** A model tester who followed up error reports started a relay while a mock answered `RequestTimeTooSkewed` or
`QuotaExceeded`. It exited with 2, after which its unit does not restart it.

**Cause.** Every 403 counted as wrong credentials.

**Fix.** Only the error codes that reject credentials count. And the relay stores a digest of the last settings that
passed a probe: with those it starts whatever the archive answers, and raises an alarm.

**Cost.** A relay whose unchanged credentials were revoked starts with an alarm instead of exiting.

**Tests.** `relay_starts_despite_a_refusal_that_its_archive_settings_do_not_cause`.

**Other instances.** A read-only or unmounted archive directory also gave exit code 2, and is covered by the digest.
