# An exit member whose backlog hung showed as healthy

**Found by** a model tester of the core, who made the reads of `backlog.sqlite` hang.

**Cause.** The store's alarms came from operations that had returned, and the disk's probe only writes.

**Fix.** An operation on the backlog that lasts 30 s raises an alarm, and the member no longer counts as complete.

**Cost.** None.

**Test.** `hung_operation_of_the_backlog_raises_an_alarm_until_it_returns`.

**Other instances.** Requests to the archive have such an alarm, and the disk's probe finds a hang of the whole disk. The reads of
output, retained and reply files were [not timed either](hung-file-read-raises-no-alarm.md).
