# A drained cascade fired a critical alert, and a stuck batch was not logged

**Found by.** A model tester of the second round, with relays as separate processes.

**How it showed.** After the documented replacement of a member, `QmixEpochStalled` fired for the drained cascade. And
the alarm for a stuck batch, whose advice is to read the log, had no line there.

**Cause.** A drained cascade changes no keys, which the rules could not see. The event of a stuck batch was logged at
the debug level.

**Fix.** The new gauge `qmix_draining` exempts such a cascade from both rules about keys, and a stuck batch is logged as
an error.

**Cost.** Operators must install the new rule file.

**Test.** `tests/deployment/alerts_test.yml` and `stuck_batch_is_logged_as_an_error`.

**Other instances.** A model tester of the exit group's fixes noticed that the store of a removed cascade had no gauges,
so its alarms and missing data raised no alert. It has them now. The test is
`store_of_a_removed_cascade_has_gauges_for_its_problems`.
