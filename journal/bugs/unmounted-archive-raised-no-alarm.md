# An unmounted archive raised no alarm

**Found.** A model tester who followed up error reports unmounted the archive's disk. The relay took its objects for
lost, and archived into the mount point.

**Cause.** An upload creates missing directories, so the probe passed, and a missing file counted as damage.

**Fix.** The store creates an empty marker directory, and looks for it before each request. While the relay runs, its
absence is an outage. After a start it means a new archive, unless the location was on a mount point that is none now.

**Cost.** An archive directory that is emptied under a running relay is refilled only after a restart, which the alarm
says. After a start, a missing bind mount from the same file system looks like a lost archive, and is refilled.

**Tests.** `unmounted_archive_is_an_outage_and_gets_no_object`,
`archive_whose_mount_point_is_gone_at_the_start_is_an_outage`.
