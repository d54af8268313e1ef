# After an upgrade, `relay check` failed every link

**Found by** a model tester. A directory of an earlier release listed a rate above the highest derived one, and the check
advised a faster link, although the relays already applied the lower rate.

**Cause and fix.** The check compared with the listed rate. It now uses `compute_admitted_rate`, for the processor, disk
and memory too. `qmix status` had the same mistake in its notes on cores and bandwidth.

**Test.** `check_uses_the_rate_that_the_relays_apply`.
