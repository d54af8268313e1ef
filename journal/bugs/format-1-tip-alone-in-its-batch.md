# A tip in flight at an upgrade from 0.1 or 0.2 may be the only one of its batch

**Found in** the project's own records. The last batches of packet format 1 take no new tips, so only their 1,000
packets of cover hide such a tip. A newsroom that works with an observer may then find its sender.

**No fix is possible after the upgrade.** The tip has a receipt, and its packet is sealed to the keys of its epoch. No
member can convert it, and its source may be gone. That leaves three choices:

- Dropping the packet loses a saved tip.
- Mixing it with packets of format 2 hides nothing, since members can tell the formats apart at every layer.
- Waiting for other packets of format 1 has no bound, since upgraded programs build none. The relays cannot tell a real
  sender from an attacker's, so no count would prove that there was one.

The earlier release closes a batch with one sender in the same way on a quiet network. A cascade that is drained before
its upgrade has no such tip.

**Test.** `known_issue_tip_in_flight_in_format_1_is_the_only_one_of_its_batch`.
