# Hung reads of an archive raised no alarm

**Found.** A model tester noticed it while objects hung, and a test reproduced it.

**Cause.** Only the timeout of 35 s raised the alarm, and a newsroom cancels its read long before that. The probe reads
its own object, which still worked.

**Fix.** An alarm stands while any request has been running for a minute. The next round of checks starts with the
objects that a reader did not get, and replaces those that stay unreadable.

**Cost.** Up to 8 more downloads a minute.

**Test.** `hung_read_that_its_reader_abandons_raises_an_alarm_until_it_returns`.
