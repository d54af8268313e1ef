# `relay check` passed processors that then limited new tips

**Found by** a model tester of the processor limit. With half a core per member on 500 Mbit/s, which passed the check by
calculation, two flooding members made the cascade refuse 24 to 29% of a load below its rate.

**Cause.** The check passed at 100% of the processor. The entry members [limit the lanes](receipts-under-overload.md) to
what it peels in half of its time, and a flood's traffic takes some of that.

**Fix.** The check divides by the limit's own constant, and adds a quarter for floods. In the tester's runs, the limit
came to 53 to 57% of the measured capacity, by my calculation from the saved shares, and the check now requires 40%.

**Cost.** The check needs 2.5 times the capacity: about 1.3 cores without IFMA at the highest derived rate.

**Test.** `processor_that_passes_is_not_limited_by_the_entry_members`.
