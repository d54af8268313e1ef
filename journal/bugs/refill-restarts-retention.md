# Each refill restarted the retention of fetched tips

**Found.** A model tester of the operators' tools wiped one exit member every six days. A new inbox downloaded a tip 24
days after its newsroom had fetched it.

**Cause.** A refilled page counted as acknowledged at the time of the refill, and the next wiped member copied it from
that one. The refill of retained pages introduced this.

**Fix.** Each store keeps its floors of every hour for 31 days, in `floor-history/`. Every 10 s it asks its peers for their
floors of one retention period ago, and expires what f+1 of them name. Two cheaters cannot shorten the retention, and
neither can a member with less space or a shorter setting, since the answers are times and not deletions.

**Cost.** A refilled page stays up to an hour longer than the original. While fewer than three peers have a week of
history, as in the week after the upgrade, it stays for a whole period as before.

**Test.** `refilled_pages_expire_once_three_peers_have_known_them_as_acknowledged_for_a_week`.

**Other instances.** A custodian's new members refill in the same way, and postponed the end of its service.
