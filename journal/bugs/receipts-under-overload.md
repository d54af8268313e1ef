# An overloaded cascade signed receipts for 35 s

**Found by** runs at the peak, and with limited cores. Tips were late by up to minutes.

**Causes.** The derived rate ignored the processor, and exceeded every measured capacity above 1,000 Mbit/s. The
admission window started only after a whole batch was 24 s late.

**Fix.** The derived rate ends at that of the sizing table's machine. Each member divides the time in which it has peeling
jobs by their work, for every batch, and heartbeats carry the result to the entry group. The (f+1)-th slowest member of
any group limits the lanes to what it peels in half of its time. So the limit is known before a load arrives, and f
members cannot set it. For a sudden slowdown, gateways also refuse while the entry group has not mixed a batch 9 s after
its decision and over 6,000 tips wait for it.

Slowest tip, simulated, with 1,500 to 1,600 tips/s on 1,000 Mbit/s:

| Cores per member | Window alone | With the rule of 9 s | With the measurement | Tips saved of 67,722 |
|---|---|---|---|---|
| 0.45 | 41.2 s | 33.8 s | 20.8 s | 27,250 |
| 0.4 | 43.0 s | 34.8 s | 22.3 s | 24,125 |
| 0.3 | 65.4 s | 46.0 s | 28.5 s | 23,972 |

With 1 core nothing is refused. With 0.6 cores and two stalling members per group, a utilization of 50% gave 29.7 s, and
60% gave 30.7 s. No run on real relays with limited cores has confirmed these figures.

**Still open.** A processor that slows down after a receipt delays that tip, which no admission rule can prevent. The
limit is also at least 400 tips/s, because a small job's time is mostly scheduling delay, and a busy machine would refuse
small loads. With 0.4 cores and two stalling members, tips then took 33 s, until [each layer became a job](../slice-pipeline.md).

**Cost.** Slow or shared processors admit less, and are half idle. `qmix relay check`
[requires the same](check-passed-processors-that-limit-tips.md). Heartbeats have two more fields.

**Tests.** `saturated_processors_make_no_saved_tip_late`, `entry_group_learns_of_more_than_f_slow_processors_in_any_group`,
`entry_group_whose_mixing_falls_behind_refuses_before_a_batch_is_late`, and
`saturated_processors_and_two_stalling_members_make_no_saved_tip_late`.
