# The first part of a long tip left, and the others were held for ever

**Found by** model testers, with a page interval of 20 s. The source could only accept the risk or leave half a tip, and
the page said that the rest would leave "when that is over".

**Cause.** One packet cannot be traced, so only later parts were held. The text treated the operator's settings like an overload.

**Fix.** A long tip is held before its first part, and the form says so while it is typed. Each risk has its own text on
whether waiting helps. A risk that begins after the first part still holds the others.

**Tests.** `long_tip_waits_before_its_first_part_during_an_overload`, `test_long_tip_is_held_until_the_source_chooses_to_send_it`.
