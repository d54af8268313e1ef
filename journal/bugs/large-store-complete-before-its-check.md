# A large exit store was complete after 10 s of content checks

**Found.** The model that added the checks recorded this limit. Tests with a shorter limit reproduced it.

**Cause.** Damage that keeps a file's size was found only when the rotation reached it, which takes 100 days for 1.26 TB
in S3. A faulty copy of each member's archive in turn could therefore take all copies while every member was healthy.

**Fix.** The round after a start has no time limit, for the backlog, the retained files, the reply files and an archive
directory. In S3, content changes only by a write, and a complete download would be charged at each start. So every
listing checks the objects that were written after their bucket's last check, apart from the relay's own uploads. The
times are kept in `archive-checks`.

**Cost.** After a start, a member is healthy only once it has read its whole store. The first start of this release
downloads an S3 archive once. A provider that alters an object and keeps its time is still found only by the rotation.

**Tests.** `start_checks_the_whole_backlog`, `start_checks_all_retained_files`, `start_checks_all_objects_of_a_directory`,
`listing_finds_an_object_that_was_overwritten_with_the_same_size`.

**Other instances.** After an error, the check of the retained files skipped the file that it was reading.
