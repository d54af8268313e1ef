# One gateway could make `qmix status` report that its group refuses tips

**Found by.** A model tester of cheating members, with a patched cheater among unchanged relays. This was a lead from
reading the code.

**How it showed.** By reading: a single `NoQuorum` refusal became a finding about the group.

**Cause.** That exception to the rule of f+1 claims keeps operators from restarting a gateway while another has just
started.

**Fix.** With at most f refusals, it is a finding about that member, which serves the same purpose.

**Cost.** None.

**Test.** `one_gateway_that_names_a_lost_quorum_causes_no_finding_about_its_group`.
