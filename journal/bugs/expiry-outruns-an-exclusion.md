# A tip was reported as unconfirmed although members could prove its exclusion

**Found by** a model tester of the operator's tools. After a cascade's removal, one entry member had left and two answered
404. Three of four unposted tips were then never sent.

**Cause.** The source gave up at the third member without hashes. The other four could still sign an exclusion, so the
order of the answers decided the result.

**Fix.** It gives up only once the members that have not answered can no longer complete f+1 exclusions. A receipt needs
2f+1 members, so an included tip is unconfirmed as before.

**Cost.** While one of those members is down, the tip stays pending instead of unconfirmed.

**Test.** `pending_tip_is_settled_by_the_remaining_members_of_its_removed_cascade`, with four and five departed members.
