# One slow answer closed a draining cascade for a source

**Found by** a model tester, by reading. If no member offered an epoch within 1.5 s, the source never asked that cascade
again in this directory version. It then left other sources alone in the last batches, or was refused if no other
cascade took tips.

**Cause.** A timeout was stored as a closure.

**Fix.** After each further check without an offer, the source skips the cascade for 0, 1, 3 and up to 1,023 s.

**Cost.** About ten more checks of a closed cascade for each directory version, and then one in 17 minutes.

**Test.** `slow_answers_do_not_close_a_draining_cascade`.
