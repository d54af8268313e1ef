# A tip in flight at an upgrade from 0.1 or 0.2 may be the only one of its batch

**Found in** the project's own records. The last batches of packet format 1 take no new tips, so only their 1,000
packets of cover hide such a tip. A newsroom that works with an observer may then find its sender.

**No fix can ensure a second sender.** The tip has a receipt, and its packet is sealed to the keys of its epoch. No
member can convert it, and its source may be gone. That leaves three choices:

- Dropping the packet loses a saved tip.
- Mixing it with packets of format 2 hides nothing, since members can tell the formats apart at every layer.
- Taking further packets of format 1 would add the pages that still run 0.2, if there are any. Upgraded programs build
  none, and no count proves that a sender is not the attacker. This was attempted, as below.

**The attempt.** In a prototype, the entry group took packets of format 1 for 3.5 s before it reported. It ran in the entry
group's test harness, with 16 further sources; the HTTPS routes were not changed. The tip in flight then shared its batch
with all of them. It is not shipped, because it harms those sources:

- A cheating gateway withheld one of their packets until the first batch was decided. That packet was then the only one of
  the second batch. The bug thus reaches any source that a cheater selects, instead of those in flight by chance.
- None got a receipt. In format 1, a member acknowledges its peers' cover after its last report, so it cannot promise a batch.

Taking packets in all four remaining batches would need the whole entry protocol of 0.2 beside the present one.

The earlier release closes a batch with one sender in the same way on a quiet network. A cascade that is drained before
its upgrade has no such tip.

**Test.** `known_issue_tip_in_flight_in_format_1_is_the_only_one_of_its_batch`.
