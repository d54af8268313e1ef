# A page that had been offline sent a follow-up despite a tracing risk

**Found by** a model tester of the clients. The authority had activated a second cascade meanwhile, and 7 of 8 waiting
follow-ups left without **Send it anyway**.

**Cause.** The page decided before the slot, from its old directory. The slot's health check then brought the new one.

**Fix.** The slot checks the risk again after its health check, and carries cover if there is one.

**Cost.** A party on the path that forges every refusal of a handshake now also holds later parts and follow-ups.

**Test.** `follow_up_waits_for_a_risk_that_only_its_own_health_check_shows`.

**Other instances.** The same check covers an overload that the slot discovers, and the replacement of an excluded packet.
A model tester who checked the fix found the same in `source resume`
(`resume_holds_a_tip_for_a_risk_that_only_its_health_check_shows`).
