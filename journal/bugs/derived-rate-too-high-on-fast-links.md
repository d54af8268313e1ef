# The derived rate missed the deadline on links above 1,200 Mbit/s

**Found by** a model tester who checked the rate's constants against their measurements.

**How it showed.** The worst simulated attacks had run only on 200 and 1,000 Mbit/s. On faster links the rate rose to 2,528,
and the slowest tip of `worst-derived-rate.toml` took 29.8 s on 1,150 Mbit/s, 31.7 s on 1,300 and 34.3 s on 1,600. Neither
10,000 Mbit/s nor 32 cores helped.

**Cause.** The cap came from the sizing table's machine, and not from an attack at that rate. The size of a batch limits
the time, whatever the link.

**Fix.** The derivation counts at most 1,000 Mbit/s, so the rate is at most 1,515.

**Cost.** 20,000 tips/s need 14 active cascades instead of 8.

**Test.** `worst_attack_of_a_moving_pair_keeps_the_deadline_at_the_highest_derived_rate`. Its scenario has 15,375 late tips
without the fix. The test of a false bandwidth now sets the rate of 2,528 that it derived before, so its run is unchanged.

Three more scenarios now exceed the rate, and have a marker and a twin. In the simulator, `capped-links-derived.toml` saves only
98.9% at 99% of the rate, which the simulator rounds down from 1,515 to 1,500 for a load of 1,497.

**Margin.** The same tester found that `worst-derived-rate.toml` passes at `--scale` 125 and 50, and misses at 100, with 31.8
and 32.3 s. So the model's noise exceeds the margin of 1.9 s. At 400 Mbit/s, `worst-moving-flood.toml` took 37 to 46 s in 3 of 5
runs at scales of 40 and 50, and passed all 8 at finer ones. Neither is explained yet.

A similar jump, to 45.9 s at a rate of 1,000, has been traced. A flooder sent junk shards of a batch, and became honest as two
other members failed. A receiver that needed its fragment kept the junk, until the stuck batch was sent again after 20 s. That
is three faults for that batch.
