# `qmix status` trusted a stale mirror

**Found by.** A model tester of the second round, with relays as separate processes.

**How it showed.** The first mirror served version 1, in which a drained cascade was the only one. The command printed
`healthy` and exited with 0 while the active cascade was down.

**Cause.** It took the first mirror's directory, and reported only relays with an older version.

**Fix.** If relays name a newer version, it downloads and verifies theirs, warns about the mirror, and asks the relays
of that version.

**Cost.** A relay that names a false version and then stalls delays the command by one timeout.

**Test.** `status_uses_the_relays_directory_if_the_mirror_is_stale`.
