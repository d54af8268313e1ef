# A gateway with a hung disk answered that it accepts tips

**Found by.** A model tester of the second round, with relays as separate processes.

**How it showed.** With the data volumes of three entry members frozen, 21 of 24 tips were posted and waited for their
timeout, instead of being refused.

**Cause.** A member's heartbeats wait behind its write, so its peers stop counting it. But it still received theirs,
counted itself, and saw a quorum.

**Fix.** While one commit has taken over 4 s, the member's status refuses tips and has an alarm.

**Cost.** None: by then its peers no longer count it.

**Test.** `member_with_a_hung_disk_refuses_tips`.

**Other instances.** A suspended member could still accept stamped health checks. It no longer does.
