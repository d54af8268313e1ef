# Two faults on working links made tips late, and refused tips below the rate

**Found by** the simulator's search and by runs on emulated links. The misses were listed as known gaps, and no test ran
them.

**Causes.** Timers and link delays alone summed to 29.5 s, and the derived rate filled 90% of a link that a batch crosses
about 30 times in sequence. The late batches started the admission window, which refused tips. When faults moved, a
former flooder's junk still filled its budget at its peers, so they dropped its shards and waited for repeats.

**Fix.** A batch waits 3.5 s instead of 5. The lanes may take 35% of the link beyond a reserve, and bandwidth above
1,600 Mbit/s does not count. Relays derive the rate too, so existing cascades get it. A member drops a peer's shards of
unknown size when that peer resynchronizes after exceeding its budget. Slowest tip from its receipt, simulated:

| Change | `worst-slow-links` | `worst-fixed-pair` | `worst-derived-rate` |
|---|---|---|---|
| Release 0.3, as recorded | 33.4 s | 31.8 s | 33.6 s |
| Batches of 3.5 s; rates of 214 and 2,200 | 26.3 s | 31.2 s | 46.7 s |
| The same with 1,600 | | 27.4 s | 39.7 s |
| And up to 5 s between batches while a later group lags | | 27.4 s | 34.4 s |
| And junk is dropped | | 27.4 s | 30.2 s |
| And a rate of 1,400 | | | 27.6 s |

These used `--scale` 20 and 200, which rounds the rate down to a multiple of the scale. Batches of 1.5 s under load would
be faster, but [make long tips traceable](long-tip-on-a-busy-cascade.md).

At the final rates the three files take 26.8, 26.6 and 28.0 s (`--scale` 20, 125 and 125). Searches of about 10 rounds at
1,330 tips/s on 1,000 Mbit/s then found 27.2 s with fixed members, and 32.5 s with moving ones
(`worst-moving-flood.toml`). There, the false freeze announcements of successive flooders added up to more than f, so
batches were cut at once and the epoch's last one waited for 12 s. A member's later announcement now replaces its
earlier one, which gives 26.1 s.

**Cost.** The rate falls from 364 to 166 on 200 Mbit/s, and from 3,541 to 1,515 on 1,000 Mbit/s. A quiet cascade mixes 43%
more cover.

**Tests.** `crates/qmix-lab/tests/worst_cases`, `junk_of_a_sender_that_has_resynchronized_displaces_no_shard`, and
`gateways_admit_no_more_than_the_derived_rate_of_the_lowest_stated_bandwidth`.

**Open.** The simulator has no loss and no router queues. With both, [floods still make tips late](floods-behind-short-queues.md).
`worst-moving-flood.toml` [refuses 4% of its tips](moving-flood-refuses-tips.md).
