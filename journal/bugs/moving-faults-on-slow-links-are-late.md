# Faults that moved between members made tips late on overloaded slow links

- **Found by:** a model tester of the change to the joins, in the simulator only.
- **How it showed:** `worst-derived-rate.toml` with 200 Mbit/s and 360 tips/s, twice the rate, took up to 33.8 s. Every saved tip
  arrived. At scale 40 and a rate of 160, 6 of 8 seeds were late.
- **Cause:** A peer's queue was ordered by batch. In a trace, the flooders' repeats of retired handoffs preceded the next batch's first
  send, which then took 7 to 9 s instead of under 1 s. Those members were needed once two others were cut off.
- **Tried:** A rate of 120 left 4 of those 8 seeds late, at up to 34.0 s. A backoff for repeats left 1 or 2 late.
- **Fix:** Repeats follow all first sends to that peer. A prototype took 24.7 to 28.5 s with those 8 seeds.
- **Cost:** A repeat also waits for the first sends to its own peer. It already waited for those to all others. On real
  relays, `flood-far-links-short-queues` took 27.3, 27.9 and 28.8 s, against 26.0, 27.4 and 27.4 s before. Three runs do not tell that from noise.
  [An earlier comparison](../repeats.md) rejected this order for a restart beside two silent members, at 3,000 tips/s. At 88% of today's
  rates on 200 and 1,000 Mbit/s, that case takes 24.6 to 29.1 s with three seeds each, and the same with both orders.
- **Search:** Eight rounds of `simulate search` at scale 125 on 1,000 Mbit/s found 22.7 s with fixed members, and 24.7 s with moving ones.
- **Tests:** `moving_pair_keeps_the_deadline_on_overloaded_slow_links`, which was an expected failure, and
  `repeat_of_an_old_batch_does_not_lower_the_priority_of_a_first_send`. `repeats_are_queued_once_and_take_no_capacity` expects the new order.
