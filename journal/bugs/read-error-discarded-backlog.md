# One read error made an exit relay discard its backlog

**Found.** A model tester who followed up error reports made one `pread` of `backlog.sqlite` fail with EIO. The relay
renamed the intact file as damaged. With one such read at each member, a saved tip was lost.

**Cause.** SQLite reports EIO, ENXIO and ERANGE from a read as `SQLITE_CORRUPT`.

**Fix.** After a failed operation, the store looks at the `errno` that SQLite recorded for the database, and at the
thread's, which covers the journal. One of those three makes it a read error: an alarm, and a retry on a new connection.
A check of the file, such as `quick_check`, would not do, since it fails in the same way while the errors last.

**Cost.** One `unsafe` call, because rusqlite does not wrap `sqlite3_file_control`. The member counts as
recovering for 30 s after a read error.

**Tests.** `read_errors_do_not_replace_the_backlog` fails all reads from the n-th on, for each n.

**Independent check.** A model tester found that the first fix made one bad sector stop the relay at every start. The
store now starts without its saved state, and loads it once it can. It replaces the file if the errors last 30 s, 2f
peers then report that they are complete, and another error follows. An outage of all members' disks therefore replaces
nothing (`unreadable_backlog_is_replaced_only_while_the_peers_are_complete`).
