# `cascade add` ignored an earlier `set-page-interval`

**Found by** a model tester of the operators' tools, from the code. A test reproduced it.

**Cause.** A new cascade had the default parameters. In a large network, its pages would send every 1.25 s instead of every 20 s,
and their cover would fill it.

**Fix.** It takes both intervals from an active cascade, or else from the last one, unless `--parameters` names them.

**Cost.** None.

**Test.** `added_cascade_has_the_page_intervals_of_the_active_one_unless_its_parameters_differ`.

**Other instances.** `member replace` copies all parameters. No other command sets a value for every cascade.
