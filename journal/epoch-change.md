# From the submission to the receipt, and through an epoch change

## Problem

The slowest tip should arrive within 30 s of its submission, while two gateways discard packets. The timed simulator showed three costs, at 3,500 tips/s with
delays of 50 to 300 ms, under `flood` and `stall` by members 2 and 3:

| The slowest tip | From its submission | From its receipt | Cause |
|---|---|---|---|
| In an ordinary batch | 29.3 s | 23.7 s | A discarded packet reaches an honest gateway 3.7 s late. |
| In an epoch's last batch | 34.7 s | 28.8 s | That batch collected for 5.3 s, and had 25,500 packets instead of 18,500. |
| Excluded from that batch | 35.0 s | 23.6 s | The grace is 2.25 s, and a hedged packet needs about 5 s. |

The last row was partly the model's fault, so its sources now [run the source core](timed-simulator.md#the-sources-run-the-source-core). All later figures use it.

## Changes

1. **A loaded last batch is shorter.** The next epoch is advertised 1.72 s after that batch starts, instead of 3.05 s. The grace and the next batch stay as they were. The load is that of the
   batch whose decision announces the epoch's end, so all members agree. With each member's own count, cheaters could have made one member close early, added their two reports, and so cut the others' grace.
2. **A gateway answers `EpochClosed` at its last report**, and not at the decision. The inclusion query then connects during the agreement.
3. **A replacement is posted on the connections of its health check.** It goes to f+1 members at once, and used to open f more connections for that.
4. **A gateway allows 1 s more burst in an epoch's first three batches.** About 3 s of discarded packets are replaced together, each at three gateways. That is 1.8 s of a lane's rate, and the
   health check refuses at 2 s. The other members' limit on blocks is unchanged, so a cheating gateway gains nothing.

## Gains

One group, 62 s of 2,000 tips/s with a rate of 2,400, 300 ms on every link, epochs of 20 s, `flood` and `stall` by members 1 and 2, `--scale 250`. Each row is one run, with 497 simulated sources.

| Build | Slowest, from the submission | From the receipt | Slowest receipt | Sources without a receipt |
|---|---|---|---|---|
| Before | 30.0 s | 18.1 s | 18.3 s | 10 |
| 1 | 26.7 s | 15.2 s | 14.5 s | 1 |
| 1 and 2 | 26.6 s | 15.3 s | 13.3 s | 1 |
| 1 and 3 | 26.5 s | 15.2 s | 16.2 s | 0 |
| 1 to 3 | 25.1 s | 15.3 s | 11.8 s | 0 |
| All | 24.8 s | 15.3 s | 10.7 s | 0 |

Changes 2 and 3 gain little by themselves, and a single late source decides their rows.

Three groups, 30 s, a rate 3% above the load, `simulate attacks --scale 250 --kinds flood+stall --members 12,23,35`. Each cell has the mean of the three pairs' slowest tips, and the worst.

| Load and delay | Build | From the submission | From the receipt | Not saved, mean |
|---|---|---|---|---|
| 3,500 tips/s, 50 to 300 ms | Before | 33.6; 34.4 s | 26.9; 28.2 s | 0.2% |
| | 1 to 3 | 34.2; 36.6 s | 23.5; 24.1 s | 1.2% |
| | All | 31.6; 33.0 s | 23.7; 24.5 s | 0.2% |
| 3,000 tips/s, 300 ms | Before | 36.1; 37.4 s | 28.2; 29.0 s | 0.6% |
| | 1 | 34.4; 35.8 s | 25.1; 26.0 s | 0.4% |
| | 1 to 3 | 35.2; 38.7 s | 25.1; 26.1 s | 0.9% |
| | All | 34.1; 35.8 s | 25.2; 26.1 s | 0.1% |

So near the rate, changes 1 to 3 without 4 made things worse: refused replacements became the slowest tips. At this scale a lane's burst is only six simulated packets, which exaggerates refusals.
At `--scale 25`, the entry group of `worst-fixed-pair.toml` refused one source of 1,076 without change 4.

**The 30 s from the submission are missed at 3,500 tips/s.** In the worst pair, ordinary batches and the last one take up to 30.2 s, and excluded packets up to 33.0 s. None of this ran on real relays under load.

## What the shorter batch costs

It has the senders of 1.72 s plus their posting time, which is 0.45 to 1.9 s, instead of 3.05 s plus that. Two flooding lanes cannot cause it, but a flood through honest gateways can, in every epoch.
`qmix-lab open-pages --seed 2 --trials 200 --advertisement-ms N` puts one of a tip's nine parts into that batch. Each cell has the mean candidates of 200 and the 5th percentile.

| Gateways | 3,050 ms | 1,717 ms | Through Tor: 3,050 ms | 1,717 ms |
|---|---|---|---|---|
| Honest | 199; 192 | 199; 193 | 194; 190 | 193; 186 |
| Two silent | 194; 169 | 189; 155 | 178; 157 | 177; 155 |
| Two that drop every packet | 170; 144 | 165; 131 | 170; 147 | 168; 151 |

With 1.25 s, the report would be on the ordinary clock. I did not run that: at 1.72 s the batch is already no larger than the others, and a page's interval is up to 1.375 s.

## What failed

**Hedging on the health check's connections, for every packet.** It took the run with one group from 25.1 to 22.4 s, and saves two connections per hedge. But the 1.2 s that a hedge takes to connect is also
a delay, in which a late receipt cancels it. Without that, each tip whose health check had waited for a silent member was posted twice: `worst-fixed-pair.toml` refused 750 tips at 88% of its rate, and its median receipt
rose from 3.1 to 4.2 s. A safe minimum of 2.2 s after the first post would restore that, but then a cheater that answers the health check late takes the gain back.

| Rejected on paper | Why |
|---|---|
| A grace that covers the hedge | Either the last batch is 2.6 s later, or its late senders are only those that cheaters chose. |
| Sources post to f+1 gateways at once while an epoch closes | That is up to 2.5 s of each lane's rate in duplicates, so gateways would refuse. It also needs a new health answer. |
| An exclusion proof at the last report, from 2f+1 members that never acknowledged the packet | A cheater sends its block to one honest member, and the slow proof is needed again. |
| The replacement's health check in parallel with the inclusion query | It saves 1.2 s. But it must start on one member's `EpochClosed`, so a false one would cost 10 connections instead of 7. |

## Not built: backup gateways

They are the only idea that removes the exclusions. The source posts to its gateway, and marks the same packet as a backup for f others. A backup appends it after 1.5 s, or in time for the epoch's last batch, unless a
certified block has the packet's hash. In that case it forwards the certificate, which puts the packet into the next batch, and says so; the hedge stays the way to a receipt. Backups pay normal admission, serve cover too, and
append nothing while their own lane is slow.

By calculation that gains 2.2 s in every batch and about 2.5 s more at an epoch change. It needs three connections for every packet, also a page's. And with 300 ms and loss, an honest certificate takes about 1.5 s, so every packet
could be appended three times. The failed hedge above shows how quickly such duplicates cause refusals, so the timer must be measured on real relays first.
