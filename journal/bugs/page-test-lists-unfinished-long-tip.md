# A test of the inbox page could open its long tip as a complete one

**Found by** a run of the Python tests with randomly delayed fsyncs.

**How it showed.** In `test_new_part_keeps_the_reader_and_makes_a_confirmed_deletion_fail_visibly`, the reader closed
instead of showing the tip's new part.

**Cause.** The test's `insert_long_tip` committed a complete tip, and made it an incomplete one in a second transaction.
A poll between the two listed a state that the program never stores, and the page follows only incomplete tips.

**Fix.** It uses one transaction. With a forced poll before the update, the old setup failed 8 of 8 runs and the new one none.

**Other instances.** No other setup changes a row in a second transaction without waiting for the page.
