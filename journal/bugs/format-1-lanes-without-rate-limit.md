# The lanes of packet format 1 had no rate limit

**Found by.** The project's own records listed it as a limit of the upgrade to 0.3.

**How it showed.** By reading: a cheating entry member could add 256 blocks to each of the last batches of format 1.

**Cause.** Those lanes bypass admission control, which could close a lane that the batch needs for its cover.

**Fix.** Each such lane has a token bucket with its share of `admission_rate`. It depends only on time, so it cannot
block the batch for good.

**Cost.** None measured. A tip that is in flight in format 1 can still be the only one in its batch: no source builds
that format any more, and dropping the tip would lose it.

**Test.** `lane_of_format_1_keeps_to_its_rate` fails without the fix.
