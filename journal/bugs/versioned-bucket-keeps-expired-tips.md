# An S3 bucket with versioning kept expired tips

**Cause.** In such a bucket, DELETE only adds a marker.

**Fix.** If the probe's upload gets a version, the probe reads that version after its deletion. Content, or status 403,
means that the bucket keeps versions. The relay then refuses new settings. With settings that have worked before, it
raises an alarm and uploads nothing, but still serves and deletes its objects, since they may be a tip's only copies.

The version header alone is no proof, because a server may send one without keeping versions. Erasing each version was
the other option. The S3 library has no request for it, and it needs two more permissions.

**The same code** skipped its search for a shared account with a virtual-hosted endpoint: ListBuckets went to the
bucket's own host, and so did the requests for other buckets. Both now use the endpoint without the bucket's name, and a
listing that fails for another reason than status 403 is logged.

**Tests.** `s3_bucket_with_versioning_gets_no_pages` and
`other_bucket_of_a_shared_account_is_reported_with_a_virtual_hosted_endpoint`. The test server emulates versions; no real
provider was tried.
