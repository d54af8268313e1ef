# A tip in flight at an upgrade from 0.1 or 0.2 may be the only one of its batch

**Found in** the project's own records. The last batches of packet format 1 take no new tips, so only their 1,000
packets of cover hide such a tip. A newsroom that works with an observer may then find its sender.

**No fix can ensure a second sender.** The tip has a receipt, and its packet is sealed to the keys of its epoch. No
member can convert it, and its source may be gone. That leaves three choices:

- Dropping the packet loses a saved tip.
- Mixing it with packets of format 2 hides nothing, since members can tell the formats apart at every layer.
- Taking further packets of format 1 would add the pages that still run 0.2, if there are any. Upgraded programs build
  none, and no count proves that a sender is not the attacker. It means serving that release's interface again, and was
  not built.

The earlier release closes a batch with one sender in the same way on a quiet network. A cascade that is drained before
its upgrade has no such tip.

**Test.** `known_issue_tip_in_flight_in_format_1_is_the_only_one_of_its_batch`.
