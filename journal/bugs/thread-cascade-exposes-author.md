# A thread's fixed cascade exposed its author

**Found by** a model tester who checked the fix for [the order of follow-ups](follow-up-precedes-first-tip.md), by reading.
No attack was run.

**Cause.** With two to four active cascades, the page sent all tips of a thread through one, chosen by a hash of the
passphrase. A newsroom knows each tip's cascade, so it noticed any tip that took another. Few pages have a reason for that:

- The page could not reach that cascade in this slot. An observer sees which page that was. It can also block the cascade
  for one suspect, and confirm that suspect with one follow-up.
- The tip came from the outbox after a restart, where it has no passphrase. An observer sees who has just started a page.
- The tip came from `source send`, which rules out every open page.

Two newsrooms could also compare the cascades of their threads, a hint that these have one passphrase.

**Fix.** Every packet takes a random cascade again. Waiting for the thread's cascade would remove only the first case, and
would hold tips while other cascades work.

**Cost.** With several active cascades, the page's follow-ups can again be shown out of order, as those of `source send` can.

**Test.** `follow_ups_of_a_thread_take_random_cascades`.
