# A cheater chose the reason that gateways gave for an outage

**Found by** a model tester of the core, by reading, and reproduced by the unit test below.

**Cause.** Once f+1 members of the next group reported an outage further down, a member took the reason of the third of them. A
cheater at that index could make honest gateways answer `Inactive`, which `qmix status` and the metrics do not count as a refusal,
or `Overloaded`. The gateways still refused.

**First fix.** Only `NoQuorum` and `DiskLow` counted, and the most frequent reason won. While only one or two honest members had
noticed the outage, two cheaters could still name any group, or `DiskLow`, which tells sources to wait for 60 s. A model fixer found
that by reading, and the second test below reproduces it.

**Fix.** Only `NoQuorum` and `DiskLow` of the next or a later group count, and the member takes the (f+1)-th highest, with `DiskLow`
above `NoQuorum`. Once f+1 honest members agree and none states a higher one, that is their reason. Before, cheaters can only name an
earlier group, or `NoQuorum` instead of `DiskLow`.

**Cost.** None.

**Tests.** `two_cheaters_do_not_choose_the_reason_of_an_outage`,
`two_members_of_the_next_group_neither_cause_a_refusal_nor_choose_its_reason`.

**Other instances.** Every other value from the next group's heartbeats is a bound that an honest member reaches.
