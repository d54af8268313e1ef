# The outbox's file times showed when a tip was written

**Found by** a model tester of the clients. Storing a tip reads the other entries, which set their access times. The
page's address file had the time of the start.

**Fix.** Every read resets the access time, and the address file gets the fixed times.

**Test.** `test_no_file_of_the_outbox_shows_when_a_tip_was_written`.
