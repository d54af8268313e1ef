# An expired file counted as a copy for a lost backlog

**Found.** CI failed in `lost_backlog_is_refilled_with_pages_that_outlive_their_retained_file`. With 12 runs at once on four
cores, it failed 4 of 96 times: the member reported the deletion of a page that its peers still retained.

**Cause.** Expiry had begun to wait for the peers' clocks. Before that, a member deleted its expired files at once, so the
refill of a new backlog saw them as missing. Now the refill could come first and count such a file as a copy. The file was
deleted a moment later. A member with a week of floor history [copies the late pages](lost-backlog-shortens-retention.md)
then, but one without it, as after an upgrade, did not.

**Fix.** The refill of a new backlog ignores the files that are older than the retention.

**Cost.** A member that loses its backlog while its clock is a week ahead downloads its retained pages a second time.

**Test.** `expired_file_that_waits_for_the_expiry_limit_is_no_copy_for_a_lost_backlog` withholds the peers' clocks, and so
fails every time without the fix. With it, both tests passed 150 runs under the same load.
