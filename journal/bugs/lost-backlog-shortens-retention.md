# A lost backlog shortened the retention of tips that were fetched late

**Found.** A model tester of the operators' tools fetched a tip on its sixth day, and damaged the backlogs in turn. Two days
later a restored inbox got a gap.

**Cause.** The refill counts a retained file as a copy. That file expires a week after its batch, and the lost pages would
have stayed for a week after their acknowledgement.

**Fix.** Before a file expires, the store copies to the backlog the pages that it lacks and that were unacknowledged one
retention period ago. Its [history of floors](refill-restarts-retention.md) is outside the backlog.

**Cost.** One query for each lagging bucket when a file expires. It needs a week of history.

**Test.** `page_that_was_acknowledged_late_outlives_its_file_after_a_loss_of_the_backlog`.
