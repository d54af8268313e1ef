# A cheater chose the reason that gateways gave for an outage

**Found by** a model tester of the core, by reading, and reproduced by the unit test below.

**Cause.** Once f+1 members of the next group reported an outage further down, a member took the reason of the third of them. A
cheater at that index could make honest gateways answer `Inactive`, which `qmix status` and the metrics do not count as a refusal,
or `Overloaded`. The gateways still refused.

**Fix.** Only `NoQuorum` and `DiskLow` count, and the most frequent reason wins.

**Cost.** None.

**Test.** `two_cheaters_do_not_choose_the_reason_of_an_outage`.

**Other instances.** Every other value from the next group's heartbeats is a bound that an honest member reaches.
