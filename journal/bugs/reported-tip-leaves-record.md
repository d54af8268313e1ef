# A reported tip left its record, which swallowed the next equal tip

**Found by** a model tester of the clients. A repeated `send` reported a tip as saved while a page had locked its entry.
The page then stored the record for that command. A later tip with the same text exited with 0, and never left.

**Cause.** A command that could not lock the entry changed no file.

**Fix.** It creates `<name>.reported`. The holder then stores no record, and any reader removes one that exists. Until
the holder has its own receipt, an equal command is still the same tip.

**Test.** `tip_that_a_repetition_reports_while_a_page_has_it_leaves_no_record`.
