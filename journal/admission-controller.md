# One controller for slow members

This replaces the window of `static-capacity.md` and `admission-control.md`.

## Problem

Five rules reacted to late work: a limit from the third slowest processor, a stop after 9 s of the entry's mixing, a window after a
batch of 24 s, its growth limit, and a stop after 60 s. With one starved machine beside two faulty ones, cascades admitted too much for 15 to
25 s, refused everything for 20 to 30 s, and then stayed far below their capacity.

## The signal

| Option | Outcome |
|---|---|
| Each member's own queueing delay, third highest | Rejected on paper. It misses one slow member beside two faulty ones. |
| The highest | Rejected on paper. One cheater sets the rate. |
| The time at which each group certifies each batch | Chosen. Cheaters can add only their share of the delivery bound. |

The entry fits a latency and a cost per packet to each group, runs the admitted batches through that model, and bisects for the highest
rate at which six further batches are in time. The old window oscillated because it did not count work whose effect it had not seen.

## Steps

Single runs of the simulator. "False bandwidth" has links that carry about 2,000 tips/s, a rate of 2,400 and two silent members.

| Change | Case | Before | After |
|---|---|---|---|
| The model, with up to 6 s of each group's time as latency | False bandwidth | Late tips for 50 s | 29.1 s, but 1,085 to 2,571 tips/s with a period of 60 s |
| A latency of 3.5 s during a restriction | The same, in a fluid model | 1,120 to 2,600 | 1,993 to 2,029 |
| The processors' own measurement as a lower bound on the cost | 0.4 cores everywhere | 34.8 s | 26.7 s |
| A group that exceeds the cheaters' bound gets the short latency at once, and its cost falls only with the upper bound | An exit member with 0.3 cores | 37.4 s, then 400 tips/s | 34.3 s, then 750 |
| The disks' own measurement as a lower bound on the latency | Syncs of 1 s | 3,700 late tips | 2,000 |
| An overdue batch counts twice | False bandwidth, direct joins | 30.1 s | 28.9 s, but the limit jumped between 280 and 2,400. It now counts twice only before a restriction. |
| The gateway's bucket grows with the rate, and the target is 3 s lower during a restriction instead of 1.5 s (timed together) | The same | 31.1 s | 29.9 s |

## Wrong guesses

- I expected feedback alone to replace the processors' limit. The first two batches of an overload are admitted before any is slow.
- A full downlink does not show as a flat rate of arrival: shards finish in lumps, and the members behind a slow one look the same. The
  time from a header to its shards does show it.
- The status's silent members cannot tell whether a group needs its slow one. They take eight batches to appear.
- Small batches do not measure a slow downlink. Its cost fell to 40% of the true one, and the rate cycled between 0 and 2,700.

## Results

These runs had a rate of 3,600. One honest member becomes slow beside two stalling ones. At 1,800 tips/s, where the next cascade opens, a third of 3 cores, syncs
of 250 ms and half of a link together cause no refusal and no late tip. Each of them at 3,500 tips/s:

| Slow member | Saved | Slowest from the receipt |
|---|---|---|
| A third of 3 cores | 93.7% | 25.1 s |
| Syncs of 250 ms | 100% | 17.3 s |
| Half of its link | 100% | 15.4 s |

With real relays on one busy machine, `links/slow-syncs.toml` refused all tips from about 5 s after the fault until 10 s after its end,
and the alarm named the disks. The tips in flight took up to 46.8 s.

## What no rule achieved

- **Tips in flight.** A group shows its slowness after 6 to 8 s, and three or four further batches are admitted by then. An entry member
  with 0.6 cores at 2,857 tips/s gave 34.1 s, and a downlink of 80 Mbit/s at 2,400 gave 45 s.
- **The dip.** While that backlog drains, the limit is near its floor for 7 to 14 s. With a rate of 5,500, a load of 6,000, `flood` and `stall`, the
  cascade saved 771 to 3,600 tips/s in the periods of 7 s after the first cut, and the slowest tip took 31.5 s.
- **A smooth limit.** Under a false bandwidth, periods of 10 s still vary by up to 40% with small changes of the constants. With a time
  constant of 10 s for a rise, the test's run stays within 25% and above 90% of the capacity; with 6 s it kept 87%.
- **Processors that are far too slow from the start,** with two stalling members: 33 s. No batch has measured them yet.
- **Members that withhold only their reports** are no slow machines. Nothing shows them before a report is due.
