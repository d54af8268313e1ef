# No stuck alarm with four entry members down

**Found by.** A model tester of the agreement and recovery, with relays as separate processes. This was a lead from
reading the code.

**How it showed.** With too few members left for f+1 reports, a saved packet waited and no member raised the alarm.

**Cause.** A batch counted as started only with the reports of f+1 other members.

**Fix.** It also counts if the member has reported and its group lacks a quorum.

**Cost.** None.

**Test.** `batch_without_enough_reporters_raises_the_stuck_alarm` fails without the fix.
