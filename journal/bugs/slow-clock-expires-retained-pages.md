# A clock that was briefly a week behind expired retained pages early

**Found.** A model tester of the exit group's fixes suspected it from the code. A test reproduced the false vote.

**Cause.** The member recorded its current floors under an old hour. Once the clock was corrected, that entry was a week old,
and together with two cheaters it expired pages at every peer. The [floor history](refill-restarts-retention.md) introduced this.

**Fix.** Every hour gets an entry, and none is written while a later one exists. A clock that stays behind for a day counts as
right, since it may have been ahead before. When the clock of a running relay jumps forward, the entries of the day before the
jump are removed, which covers a relay that starts with a wrong clock and no history.

**Cost.** Up to 744 small files. After a jump of its clock, a member's vote for an expiry comes up to a day late.

**Tests.** `floors_of_a_run_with_a_clock_that_was_behind_do_not_count_as_old`,
`floors_from_before_a_forward_correction_of_the_clock_do_not_count_as_old`,
`entry_of_a_clock_that_was_ahead_pauses_the_history_for_a_day`.

**Other instances.** One acknowledgement with such a time expired all earlier pages of its bucket in that member's backlog. It
now waits for them (`acknowledgement_while_the_clock_is_behind_expires_no_earlier_page`). Retained files and reply files
already expire in their order.

A clock that jumps ahead has [its own entry](clock-jump-deletes-retained-tips.md).
