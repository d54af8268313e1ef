# A lane stayed stopped for the whole epoch, and sources gave up

**Found by** the lab, when `moving-cheaters.toml` saved 54% with packet format 2. The `tamper` attack was then softened
and the member declared faulty, as a model's audit of the tests noted.

**Cause.** Nobody acknowledges a lane after an invalid block or a fork. Its gateway answered `Overloaded`, so two such
lanes and one crashed member ruled the cascade out, and nothing shortened the epoch.

**Fix.** A gateway whose lane has not advanced for 6 s, while its group works, answers `NotReady`. Sources do not count
that answer. Heartbeats carry the state, and more than f stopped lanes end the epoch, within the allowance for early
ends. Cutting the lane again would be faster, but cannot repair a fork. The `tamper` attack puts the invalid packet in its
own lane again.

**Cost.** A source asks all seven members of a cascade that is starting. With f stopped lanes and f other faults, the
remaining three admit 60% of the rate.

**Tests.** `gateway_with_a_stopped_lane_is_not_ready_and_more_than_f_of_them_end_the_epoch`,
`stopped_lanes_do_not_count_toward_a_refusal`, and `every_tip_arrives_after_more_than_f_members_lied_in_turn` with the
restored attack.
