# A clock that changed during a restart backdated a member's vote for an expiry

**Found by** a model tester of the core, by reading, and reproduced by the test below.

**Cause.** A member without a floor history recorded its floors under the hour of a clock that was behind. If the clock was
corrected while the relay was stopped, that entry was old at once. A clock that moved ahead did the same to all entries. Three
such votes, or one and two cheaters, expire fetched tips at every member, so a restored inbox cannot download them.
The [earlier fix](slow-clock-expires-retained-pages.md) covered only jumps while the relay runs.

**Fix.** A running member writes one entry in each hour. An entry is now a vote only if it also has one later entry for each
hour of the retention.

**Cost.** Each whole hour for which a member was down delays its votes by an hour. Refilled pages stay longer by the downtime
of the third most available peer, and at most for a whole period from their refill.

**Test.** `floors_of_a_first_start_with_an_old_clock_are_no_vote_for_an_expiry`. The tests of the expiry now write a week of
entries instead of one; their assertions are unchanged.
