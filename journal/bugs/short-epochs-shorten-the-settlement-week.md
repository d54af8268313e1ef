# Cheaters shortened the week in which a pending tip can be settled

**Found by.** A model tester of cheating members, with a patched cheater among unchanged relays. The project's records
had listed a factor of 2 as a limit.

**How it showed.** Two cheaters ended 15 epochs in 3 epoch durations, so 1,008 retained epochs lasted 1.4 days.

**Cause.** Each member's allowance of early ends was charged only if it had a token, so allowances with different phases
were spent one after another. And retention counted epochs, which also end early for new mailboxes.

**Fix.** Every early end is charged, into a debt of at most one burst. That alone still let one cheater halve all
epochs, and so double the daily quota of replies. So each requester also has an allowance, of four ends and then one per
day. An archive expires only once it is also `retained_epoch_count` epoch durations old. A member stores the open epoch
at up to 128 regular times of its own running, and adopts the expiry that f+1 members state in their heartbeats, so a
wiped member knows what it must fetch.

**Cost.** One new record and one heartbeat field. If all members of a group are wiped within a week, they keep archives
for up to two weeks. An entry member that loses its disk a fifth time in a day waits for the epoch's regular end. By
arithmetic, two cheaters that ask five honest members in turn can still add 10 epochs to a day's 144.

**Test.** `requests_to_one_member_after_another_do_not_multiply_early_ends`,
`member_that_claims_to_recover_for_ever_stops_shortening_epochs` and
`archives_are_retained_for_their_duration_when_epochs_end_early` fail without the fix.
