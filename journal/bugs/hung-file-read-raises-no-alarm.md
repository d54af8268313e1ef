# A hung read of an output, retained or reply file raised no alarm

**Found by** a model developer, in a search for other instances of [a hung backlog](hung-backlog-is-healthy.md).

**How it showed.** With a pipe in place of a retained file, a read blocked, and the store's status had no alarm.

**Cause.** Only the backlog's operations and the archive's requests were timed.

**Fix.** A read of one of these files that lasts 30 s raises an alarm until it returns. The reads at a start are not timed: until they
end, the member does not run or shows as recovering.

**Cost.** One allocation and one lock for each read.

**Test.** `hung_read_of_a_retained_file_raises_an_alarm`, which was an expected failure.
