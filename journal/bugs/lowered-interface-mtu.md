# Links carried no long message after their interface's MTU fell

**Found by** a model tester of the core. After the MTU of the relays' interface fell from 1,500 to 1,420 or 1,280, a tip
got no receipt for 60 s, and no link reconnected. A router that drops the same datagrams was harmless.

**Cause.** The kernel refuses a whole segmented batch, with its short last datagram. quinn takes a loss that includes a
short datagram for congestion, so it kept its MTU and sent the same batch again.

**Fix.** A batch's short last datagram has its own system call, so the interface loses what a router would.

**Cost.** One more system call at the end of a message of several datagrams.

**Test.** `short_datagram_is_not_lost_with_those_above_the_interfaces_mtu`.
