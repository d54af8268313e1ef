# A waiting tip left without Tor

**Found by** a model tester of the source group, and in the project's own records for outboxes of 0.2. After a run whose
proxy was down, a run without a proxy sent the tip. So did any run for a tip that 0.2 had stored for Tor.

**Cause.** The route was stored only once the directory had loaded or a packet was built, and never for an entry that
another process had locked. Formats 1 and 2 have no route.

**Fix.** A run with a proxy first creates a marker file beside each entry, which needs neither the lock nor the network.
A running process without a proxy checks for the marker before an attempt and every 100 ms during it, and releases the
entry. An entry of format 1 or 2 leaves without a proxy only after a confirmation on the page or with `--allow-direct`.

**Cost.** One confirmation for each tip of 0.1 or 0.2. The existing tests that send such entries directly now give it.

**Tests.** `test_run_with_a_failing_proxy_binds_a_waiting_tip`,
`running_direct_scheduler_releases_a_tip_that_another_process_binds_to_a_proxy`,
`tip_of_an_unknown_route_waits_for_its_user`.

**Found by a model tester who checked the fix.** Releasing a tip of `--no-stored-text` destroyed its only copy. Such a tip
now waits for its user's decision: `tip_without_stored_text_waits_for_its_user_after_a_run_with_a_proxy`.
