# Two faulty members make an epoch's last batch late

**Found by** `simulate search` at 1,330 tips/s on 1,000 Mbit/s, with 300 ms on every link. With fixed members it reached
30.7 s in its 20 rounds (`worst-last-batch.toml`). With moving ones it reached 30.07 s in round 13, and was then stopped.
The earlier searches had about 10 rounds.

**Cause.** In both cases the late tip was saved at 18.5 s, with epochs of 20 s. I traced only the moving one, where no stage
is stuck. The tip waits 4.6 s for the epoch's last batch, which has 12,750 packets. Its agreement takes 4.2 s, each group
mixes it for 5.3 s, and the newsroom takes 2.2 s. So the [sum of timers and delays](../../docs/architecture.md#delivery-bound)
leaves too little for transmission.

**Attempt.** I first blamed [stored junk](junk-displaces-a-former-flooders-shards.md). That fix left the time unchanged.

**Fix.** Joins [no longer wait for each other's data](floods-behind-short-queues.md), and bandwidth above 700 Mbit/s no
longer raises the derived rate. The slowest tip of `worst-last-batch.toml`, simulated at `--scale 125`:

| Change | `admission_rate` | Slowest tip |
|---|---|---|
| Before | 1,515 | 30.7 s |
| The joins | 1,515 | 29.0 s |
| And a lower rate | 1,250 | 27.8 s |
| **Kept** | 1,000 | 26.7 s; 28.0 s on 700 Mbit/s |

That case has only one stalling leader in the last batch, and a second adds about 1.2 s, so the joins alone were not enough.
They did take `worst-derived-rate.toml` at `--scale 100` from 31.8 to 27.2 s, and the moving case from 30.07 to 27.3 s.

New searches on 700 Mbit/s at 1,000 tips/s found 27.5 s with fixed members (14 rounds, from this case), and 28.6 s with
moving ones (20 rounds, `worst-highest-rate.toml`).

**Cost.** A cascade admits at most 1,010 tips/s instead of 1,515, so 20,000 tips/s take 21 cascades instead of 15. The
loads of the twins `capped-links-derived` and `one-cascade-derived` keep their fraction of the rate.

**Tests.** `epochs_last_batch_keeps_the_deadline_with_two_faulty_members`,
`worst_attacks_keep_the_deadline_on_the_slowest_link_with_the_highest_rate` and
`worst_attack_of_a_moving_pair_keeps_the_deadline_at_another_scale`.
