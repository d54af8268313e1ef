# Packet format 2 between machines

## What each change gained

Format 2 and the layer order of eef6835 were measured together (f5a61f9). The order alone had gained nothing: 43.9 against 45.2 s at 5,000 tips/s.
`gateway-packets.md`, `parity.md`, `budgets.md` and `static-capacity.md` have the other changes' own figures.

| Three alternating runs on 32 cores without IFMA | 27561e7 | Format 2 |
|---|---|---|
| 1 tip/s: busiest member's egress (7456c34) | 64.5 Mbit/s | 22.5 |
| 2,500 tips/s: relay CPU per tip (8dfad5b) | 19.6, 18.6, 18.8 ms | 14.8, 14.8, 13.6 |
| The same: busiest member's egress per tip | 31.6, 33.0, 32.8 KB | 18.9, 19.4, 19.1 |
| The same: saved; slowest | 78 to 90%; 43 to 45 s | 99.88 to 100%; 36 s |

The target of 11 ms is missed. A layer still needs two curve multiplications, and format 2 removes neither.

## The upgrade

The exit's key certificate fixes an epoch's format, because it is the one statement that sources and all groups verify. A relay that starts in a format-1
epoch ends it at once. Its members then post cover to their own lanes, since derived cover has no tags (`entry/format1.rs`).

## Four cascades

I expected a pass, since one cascade had carried 6,000 tips/s. The run at 25d6967 saved 90.0%. In one sample at 120 s, steal time was over 30% on 11 of the 84 relay
machines, and at most 54%. With two members faulty, a group waits for its slowest honest member. The entry's tunnel threads used up to 87% of a core.

| Cascade | Slowest stage in the first minute of the fault | Later |
|---|---|---|
| `kill` | Entry, 13 s | About 5,700 packets/s |
| `silent` | Entry, 24 s | Closed for about 20 s, then about 5,900 |
| `stall` | Middle, 20 s; two of its members had 33 and 49% steal time | About 4,200 |
| `flood` | Middle and exit, 15 and 17 s, at 8,300 packets/s with the flooded lanes | Closed for about 20 s, then 5,600 to 7,700 |

A cascade that refuses moves its load to the others, which had only 10% to spare. The window overshoots: the network saved 12,500 tips/s at its worst and over 19,000 two minutes later.
One client machine also ran out of descriptors. The budget allowed no second run.

![Four cascades](images/four-cascades.png)

## The stand-in

A twelfth of it, on machines with IFMA, saved all but 5 of 418,381 tips, and 742 were late. Nine in ten of those went to one mailbox on an overloaded client.
It also showed that a flooded lane stays dead until its epoch ends, so the lost site was a third fault. The full scenario therefore ends an epoch before that.

Only 500 machines could be had, and none had IFMA. I had sized them from the rehearsal: a tip cost 25.9 ms at the relays instead of 14.5, and 10.9 ms at the
clients instead of 5.2. Relay machines were 55% busy at the median and up to 97%. The run was at e546a20, and the lost site had no clients.

| Fault | Receipt to inbox, p99 / max | Over 30 s |
|---|---|---|
| `disk_full` | 32.9 / 37.4 s | 5,747 |
| `stall` | 31.4 / 36.7 s | 5,245 |
| `silent` | 31.1 / 35.1 s | 4,893 |
| `partition_outbound` | 31.0 / 34.8 s | 3,542 |
| `tamper` | 28.3 / 31.7 s | 819 |
| `flood` | 28.5 / 32.4 s | 551 |
| `kill` | 27.4 / 30.9 s | 47 |
| The other 13 | At most 26.1 / 29.3 s | 0 |

No tip that was submitted after 220 s took over 30 s from its receipt, so the loss of the site kept the bound. I did not separate the processor from other causes of the late tips.

## A fault that did not end

`moving-cheaters` saved 54%, and the soak refused 11% of the tips during `torn_log`. With format 2, the lab's `tamper` left an invalid block in the cheater's own
lane, which was then dead for the epoch. Two such lanes and two crashed members make a source meet three failures first in 4 of 35 cases, or 11%.
The cheater now signs the altered body again, and sends the invalid variant in a separate block. `moving-cheaters` then saved every tip.
The soak had saved 99.7% with up to 778 MiB on 8 machines. With that change and the bounds in `memory.md`, it passed on one machine at 250fcb7.
