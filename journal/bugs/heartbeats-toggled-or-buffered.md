# A cheater could force heartbeats, and buffered ones counted as new

**Found by** models that read the code.

**Forced heartbeats.** A member sends a heartbeat at once when the set of peers that it hears changes. A cheater changed
that set with each toggle of `is_isolated`, and every honest peer answered to up to 20 members. A changed flag now waits
until 100 ms after the last heartbeat. The other early triggers are local, or need f+1 members.

**Buffered heartbeats.** After a pause, a member stamped the heartbeats from its buffers with the current time, so peers
that had died meanwhile counted toward a quorum for 4 s more. After a gap of over 2 s between its polls, it now stamps
what it processes in the next 400 ms with the start of the gap.

**Cost.** A member that was paused for over about 3 s takes tips up to 1.2 s later. Heartbeats that a backlog delays by
more than those 400 ms are still stamped when they are processed.

**Tests.** `peer_that_toggles_its_isolation_causes_at_most_ten_heartbeats_per_second` and
`heartbeats_that_were_buffered_during_a_pause_make_no_quorum`.
