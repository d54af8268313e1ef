# A relay with another index in the custodian rejected its own archive

**Found.** A model tester of the exit group suspected it, and one of the operator's tools reproduced it by listing two
exit relays in the opposite order. Both raised a permanent alarm, and copied the whole backlog to their disks.

**Cause.** The paths of objects contain the member's index, which came from the custodian.

**Fix.** The store records the index with which it first used the archive. Without a record, a former member uses its
index in the removed cascade.

**Cost.** None.

**Tests.** `store_keeps_its_archive_when_its_index_changes`.
