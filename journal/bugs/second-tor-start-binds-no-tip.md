# A second start of the Tor edition did not bind a waiting tip

**Found by** a model tester of the clients.

**How it showed.** The Tor edition ran in the background, and a tip waited in the edition without Tor. The source started
the Tor edition again. Its page opened, and the tip left directly.

**Cause.** Only the first instance marked the waiting tips. A second one just opened the first one's page.

**Fix.** The second instance marks them too, before it opens the page.

**Test.** `test_second_start_of_the_tor_edition_binds_a_waiting_tip_to_the_proxy`. It fails without the fix.
