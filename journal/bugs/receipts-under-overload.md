# An overloaded cascade signed receipts for 35 s

**Found by** runs at the peak, and with limited cores. Tips were late by up to minutes.

**Causes.** The derived rate ignored the processor, and exceeded every measured capacity above 1,000 Mbit/s. The
admission window started only after a whole batch was 24 s late.

**Fix, in part.** The derived rate ends at that of the sizing table's machine. Gateways refuse while the entry group has
not mixed a batch 9 s after its decision and over 6,000 tips wait for it. Under the worst simulated attacks that stage
takes about 7 s, so a shorter time would refuse tips on working links.

Simulated, with 1,500 to 1,600 tips/s on 1,000 Mbit/s:

| Cores per member | Slowest tip, window alone | With the new rule | Tips saved |
|---|---|---|---|
| 0.45 | 41.2 s | 33.8 s | 13% fewer |
| 0.4 | 43.0 s | 34.8 s | 31% fewer |
| 0.3 | 65.4 s | 46.0 s | 21% fewer |

**Still open.** The three or four batches that are admitted before the rule applies are late if the processors are that
slow. At 0.3 cores even the second batch is, before anything can be measured. Avoiding that needs a slow start from a
measured capacity, against the promise that a sudden rise is not refused.

**Cost.** An overloaded cascade alternates between admitting and refusing, and saves fewer tips.

**Tests.** `entry_group_whose_mixing_falls_behind_refuses_before_a_batch_is_late`, and
`known_issue_saturated_processors_make_no_saved_tip_late` for the remainder.
