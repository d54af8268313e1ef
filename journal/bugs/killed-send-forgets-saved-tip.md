# A `source send` that was killed after its receipt left no trace

**Found by** a model tester of the clients. The command had printed nothing and the outbox was empty, so its repetition
delivered a second copy.

**Cause.** `send` and `resume` removed the entry durably, and printed the receipt afterwards.

**Fix.** They print it first. After a kill between the two steps, the entry is still pending, and a repetition gets a
receipt for the same packet. That also covers the record of a saved tip, and a tip that another process has locked.

**What stays.** A kill between the removal and the exit leaves the printed receipt, but no exit code 0. The page shows
**Saved** only after the removal, so a tab that has not polled by then cannot tell the result. Keeping the entry for
longer would leave a record of a saved tip.

**Test.** `receipt_is_reported_once_and_before_its_entry_is_removed`.
