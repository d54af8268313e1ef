# A recovering member queued 32 batches of cover during an outage

**Found by.** A model tester who checked a record of clients' requests.

**How it showed.** After a 3-minute outage of the middle group in which one member was recovering, new tips waited
behind 32 batches of cover and took 36 to 41 s.

**Cause.** The entry group started a batch every 5 s while any member asked for batches, although none could reach that
member.

**Fix.** While the cascade is unavailable, a request starts a batch only if all earlier ones are delivered. If an entry
member is recovering, up to 6 may be undelivered, since it can use them at once.

**Cost.** An entry member that is wiped while 6 batches are stuck recovers only after the outage.

**Test.** `recovering_member_causes_no_backlog_of_cover_during_an_outage` counts the batches, so it does not depend on
the machine's load. Without the fix it saw 22 in 40 s.

**Other instances.** Epoch ends also start batches of cover, but need the next epoch's keys from every group, so they
stop by themselves.
