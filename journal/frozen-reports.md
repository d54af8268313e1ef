# Small batches after a stalled agreement

## Problem

Between machines, `stall` at 3,000 tips/s took 26 to 35 s (`peak.md`). The slow runs all had one batch of 15,000 tips, against the
usual 4,500. Two stalling leaders hold an agreement for 4.1 s, and the next batch collected packets for all that time, plus an epoch's
grace. Each group takes 0.3 s more per 1,000 packets, so one second of collecting cost its oldest tip 3.7 s.

## Options

| Option | Outcome |
|---|---|
| Cap a decided batch and carry the rest over | Rejected: a receipt promises the next batch. |
| Gateways hold back certificates while the agreement is behind | My first plan, since it changes no format. Rejected on paper: receipts would be 3 s late, and every source posts to two more gateways after 4.2 s. |
| Run several agreements at once | Rejected: a report's validity and the recovery check both rest on one open batch. |
| Members fix the next report's certificates on time, and sign it later | A cheater's report can still name the newest blocks, and the batch takes the highest. |
| The same, and blocks name the frozen batch that they are too late for | Built (`entry/lanes/freezes.rs`). |

Freezing does not help an epoch's last batch, which must take every remaining block. Its end waited for the decision that made it
the last, so a stall in that agreement would still have given it 6 s of tips. Under load, the flags now announce the last batch three
batches ahead, and its wait runs while the earlier ones are being decided.

A freeze comes after 4/3 of the batch interval. With the plain interval, a group whose agreements take about that long would never catch up.

## Review

The first version (343006f) let one cheater isolate a source in two ways. `entry/tests/freezes.rs` runs both, at 50 senders/s.

| Attack | Honest senders in the batch, before and after | Fix |
|---|---|---|
| A stalling leader's late report takes the other lanes' blocks from the frozen batch after it, or from the announced last batch. | 1 and 81; 1 and 52 | A signed report counts as a freeze, so later blocks exclude its batch too. |
| A frozen batch becomes the epoch's last. A flood then freezes the next epoch's first batch before that epoch is advertised. | 0 and 116 | That batch freezes only after the last report. |

## Results

The simulator at `--scale 175`, with members 0 and 1 of every group stalling from one of eight start times. Each cell has the slowest tip
from submission in the best and the worst of those runs, and the largest batch.

| Variant | 3,000 tips/s, 50 to 300 ms | The same with 20 s epochs | 2,500 tips/s, 300 ms, 20 s epochs |
|---|---|---|---|
| Before (959c77b) | 23.1 to 24.8 s; 15,000 | 20.8 to 28.7 s; 18,000 | 25.3 to 33.4 s; 18,000 |
| Freezes and the announced last batch | 18.5 to 23.2 s; 13,000 | 20.6 to 23.3 s; 13,000 | 25.8 to 27.2 s; 10,000 |
| And an epoch's first batch counts its interval from within the grace (343006f) | 19.1 to 21.9 s; 10,000 | 20.3 to 21.9 s; 11,000 | 25.3 to 27.4 s; 9,000 |

The last row also has two changes to the model, so it does not isolate its change: `stall` names as many blocks as it can, and a source
learns the epoch a round trip before it posts. The search at the default rate fell from 31.9 to 25.8 s from the receipt.

The cost is one more batch of cover per stalled agreement, and two more batches until a loaded epoch ends. A cheater that fills an epoch's
last batch to shorten its wait needs a third of the packets that it needs for another batch. Cheaters can still add their own lanes, and
about a second of the others', to a frozen batch.

The earlier worst case, `worst-loaded.toml`, is still worse than what the new search found: 26.9 s at 726ee61. All 588 combinations of a pair
and a fault pass there, with at most 24.6 s from the receipt at 100 tips/s and 25.7 s at 2,500. From submission, some take 34 s.

Near its capacity a cascade lengthens its batches (`admission-control.md`). That must not apply to a freeze or to an epoch's end. In an overload under
`stall` with 300 ms on every link, exempting them lowered the worst of six runs from 30.9 to 28.9 s on 1 Gbit/s, from 29.2 to 27.9 s on
700 Mbit/s, and from 32.9 to 31.3 s on 430 Mbit/s.

## Between machines

The budget allowed one run (726ee61, `docs/performance.md`). Both stalled views fell just before the epoch's last batch. The largest batch had
9,750 packets, and the slowest tip under `stall` took 25.1 s. Eleven earlier runs of coded push over QUIC took 26.3 to 35.2 s.

From second 60, the machine of exit member 6 was up to 86% busy while its relay used about 20%. It was still 35% busy when the relay was
idle. That figure includes time that the host took, which I believe was the cause. The other exits showed no such rise, nor did the
relays in a local run of the same faults at 400 tips/s. The exit group's time per batch rose from 4 to 14 s. I stopped the clients by a signal after the last tip
had arrived, so the lab's verdict is a failure.

Two of the 21 relays measured 1,256 to 1,389 of their declared 1,800 Mbit/s, and one repeated its probe during the load.

## Checks of 726ee61

The 27 fault scenarios ran once, and `tamper-then-stall` and `stall-and-pause` three times. `withhold`, `zero-timeouts` and `crash` failed with refusals
and up to 61 s, because I ran the soak, the mutations and a sweep beside them; their reports named an overloaded load generator. Alone, they took
13.6 to 14.7 s. The others passed at once, as did `trace`. All 40 mutations were detected.
Seeds 0 to 45,999 pass, and so do all 294 attacks on `loaded.toml`, with at most 29.9 s from the receipt. The sweep of 100,000 seeds predates freezes.
