# Sending a fragment again

## Problem

A token bucket gave each peer 32 MB of repeats and then 2 MB/s. After a restart, a member needs the steps of every open batch
again. If two others are silent, the cascade waits for it. The simulator hid this, because it does not scale limits in bytes, and
it charged almost nothing for a shard that it had sent before.

## Options

The timed simulator with 200 Mbit/s per path and 50 to 300 ms, one run each. Members 0 and 1 of every group are faulty. Seconds
from the receipt, median / slowest. In "restart" they are silent, and member 5 of the entry is down for 10 s. The load is
3,000 tips/s unless stated. The first row is a throwaway build with the bucket scaled.

| Rule | Restart | `silent`, 5,000 tips/s | `flood` | `flood` and `tamper` |
|---|---|---|---|---|
| The token bucket | 38.1 / 50.0 | 20.6 / 22.7, unscaled | 10.8 / 12.6 | 16.5 / 19.0 |
| Repeats go last, in a peer's queue too | 27.9 / 43.0 | 20.5 / 22.6 | 10.9 / 12.5 | 16.4 / 18.9 |
| A peer's queue keeps its order, and yields to other peers while it sends repeats | 21.3 / 34.8 | 21.1 / 23.7 | 15.9 / 17.9 | |
| **The same, and shards of earlier objects postpone a request** | 20.4 / 34.2 | 20.5 / 22.6 | 15.8 / 17.9 | 16.4 / 18.7 |

I expected the second row to win. But the repeats belong to the oldest batch, and they waited behind every later one.

The third row showed that a congested link causes useless repeats: a fragment that has been queued for 2 s is requested again,
and the request crosses it.

A queue holds one copy of a fragment, and links that send repeats take turns. Repeats get at most half of the idle uplink,
because newsrooms' downloads use the same link and are not in these queues. That factor is by reasoning.

## What got worse

Flooding members now fill their own links with repeats and fall behind, so `flood` costs as much as `flood` with `tamper`. The
worst case is unchanged. They also draw more bytes: the busiest member sends 71 KB per tip instead of 64.

## Reversed in 0.4

Repeats now go last in a peer's queue too, since the chosen order made
[tips late under moving faults](bugs/moving-faults-on-slow-links-are-late.md). At 0.4's lower rates, the restart takes equally long with both.
