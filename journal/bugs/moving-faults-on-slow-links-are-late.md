# Faults that moved between members made tips late on overloaded slow links

- **Found by:** a model tester of the change to the joins, in the simulator only.
- **How it showed:** `worst-derived-rate.toml` with 200 Mbit/s and 360 tips/s, twice the rate, took up to 33.8 s. Every saved tip
  arrived. At scale 40 and a rate of 160, 6 of 8 seeds were late.
- **Cause:** A peer's queue was ordered by batch, and its first message sets its priority on the uplink. So a shard that the peer
  had requested again, as a flooder does, put all its newer shards into the class that gets 5% of a full link.
- **Tried:** A rate of 120 left 4 of those 8 seeds late, at up to 34.0 s.
- **Fix:** Repeats follow all first sends to that peer. A prototype took 24.7 to 28.5 s with those 8 seeds.
- **Cost:** A repeat also waits for the first sends to its own peer. It already waited for those to all others. On real
  relays, `flood-far-links-short-queues` took 27.3, 27.9 and 28.8 s, against 26.0, 27.4 and 27.4 s before. Three runs do not tell that from noise.
- **Tests:** `moving_pair_keeps_the_deadline_on_overloaded_slow_links`, which was an expected failure, and
  `repeat_of_an_old_batch_does_not_lower_the_priority_of_a_first_send`. `repeats_are_queued_once_and_take_no_capacity` expects the new order.
