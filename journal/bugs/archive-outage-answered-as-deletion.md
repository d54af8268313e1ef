# During an archive outage, relays answered that pages were deleted

**Found.** Two model testers restored an inbox while the members' S3 provider answered 503. It reported a gap and moved
its cursor past tips that every member had.

**Cause.** A failed read gave no pages, and no pages at or below the floor became `DeletedThrough`. The retained file,
which had the page, was not tried. Any error of a retained file also counted as a deletion.

**Fix.** A lookup has the separate result `Unavailable`, which is answered with an empty list, so the reader waits. A
retained file is preferred to the archive. A damaged acknowledged page is refilled, and counts as deleted only once 2f
peers have deleted it too or the store has no space to retain it.

**Cost.** A restored inbox waits for the end of the outage.

**Tests.** `acknowledged_pages_that_cannot_be_read_are_not_reported_as_deleted`,
`unreadable_retained_file_is_not_reported_as_deleted`.

**Other instances.** A read error while an output file moved to the backlog counted as damage, and the file was deleted.
It now stays until its pages are read or refilled (`output_file_is_kept_during_a_read_error`). The backlog and an
unmounted archive have their own entries.

**Independent check.** A model tester found a deadlock in the first fix. If an acknowledged page was damaged at most
members, each withheld `DeletedThrough` while it waited for the others. Once a repair has lasted 30 s, pages that are
damaged for certain count as deleted, and the repair goes on. A read error or an outage never does
(`retained_file_that_is_damaged_everywhere_blocks_neither_members_nor_inboxes`).
