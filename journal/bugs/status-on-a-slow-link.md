# `qmix status` called a healthy network down on a slow link

**Cause.** Each relay had 4 s for a status, which takes three round trips. With 1.6 s of queueing on the observer's own
link, every request timed out. The authority's commands and `relay check` share that code.

**Fix.** The timeout is 15 s until more than a third of the relays have answered, and then three times the longest of
those answers, from 4 to 45 s. A fixed 15 s would let one stalled cheater slow down every command. A timeout from the
first answer would let a cheater with a short path keep it at 4 s. If nothing answers, the error names the observer's
link as a possible cause.

**Tests.** `adaptive_timeout.rs`, on a paused clock.
