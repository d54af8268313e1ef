# A member that refilled with an old clock expired those pages at the correction

**Found.** A model tester of the core started wiped exit members in turn, each with a clock 30 days behind and no network for
half a second. After the correction of the clocks, a restored inbox got a gap instead of its tips.

**Cause.** A member [dates retained data by its peers' clocks](clock-jump-deletes-retained-tips.md), but used its own until they
had answered. The first query had failed, and the refill ended before the second.

**Fix.** A store releases no page until it has asked for the clocks while enough peers were reachable. The files that it
retains before that get a new time then.

**Cost.** After a start, fetched pages count as unfetched for about 20 s, for over a minute with a stalled peer, and while three
peers are down. A member that restarts in that time keeps the first time of its files.

**Test.** `data_that_is_retained_before_the_peers_answer_gets_their_time`.

**Independent check.** With one paused peer, a model tester made a query that had already failed end after the peers became
reachable, and so count. Only a query that begins after that counts now
(`query_that_began_before_the_peers_were_reachable_checks_no_clock`).
