# A member was healthy without an accepted batch that its group had not decided

**Found by** a model tester of the core's fixes, by reading, and reproduced by the test below.

**Cause.** Only decided batches counted as required. But the previous group deletes a batch once it is accepted.

**Fix.** A member is also recovering until it has every batch of which it had a record at its start.

**Cost.** None.

**Test.** `member_is_recovering_until_it_has_an_accepted_input_that_is_not_decided`.
