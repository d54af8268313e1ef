# The test of the disk forecast depended on the machine's free space

**Found by** a run of the Python tests on a shared machine.

**How it showed.** `test_status_forecasts_a_full_disk_and_names_absent_mailboxes` timed out without a forecast. The disk
was nearly full at its start. Another program then freed 47 GB, which the test allocated until its end.

**Cause.** A forecast needs less free space than at the relays' start. The relays shared the file system of the temporary
directory, so the test's filler file had to take up whatever other programs freed.

**Fix.** The test starts its own network, whose relays have a private tmpfs, and writes 64 MiB there. Its assertions and
its timeout are unchanged.

**Cost.** One more network starts during the tests.

**Other instances.** The other Python tests that need a full disk already mount their own tmpfs. Every test with relays
still needs 2 GiB free in the temporary directory.
