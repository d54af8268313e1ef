# A relay with a full disk could not delete or archive its backlog

**Found.** A model tester of the exit group filled a small disk, and then retired the absent mailboxes, or ended an
archive outage. The relay stayed full.

**Cause.** One transaction deleted everything, and its rollback journal needed about as much space as it would free. Up
to 64 MiB of free pages also stayed in the database.

**Fix.** The journal persists at 16 MiB, which are taken while the disk has them. Deletion, indexing of objects and
vacuuming run in steps, which are halved when the disk is full. When space is short, acknowledged pages are deleted
before anything is written, and no free page is kept. A first try with 8 MiB failed the test: replacing the 500 small
pages of one object needed more.

**Cost.** 16 MiB for each store.

**Tests.** `full_disk_does_not_prevent_deletion`, `full_disk_does_not_prevent_archiving`.
