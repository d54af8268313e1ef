# What a flooding peer costs

## Problem

With two silent members, a cascade carried 3,500 tips/s on 1 Gbit/s. With two flooders it broke down. Their full lanes add 40% to the packets, which no rule can
prevent. The question was what their junk and their requests add to that. My guess, like that of `transport.md`, was the junk.

## Where the time went

All runs are `simulate attacks --scale 250 --kinds flood+stall --members 12,23,35,06`, for 45 s at 3,500 tips/s, with a rate of 3,750, 1 Gbit/s and 50 to 300 ms. Each
figure is the mean of the four slowest tips. Throwaway builds removed parts of the attack, or changed the class of the answers.

| Run | From the receipt | From the submission |
|---|---|---|
| The whole flood | 25.1 s | 32.3 s |
| No junk | 24.4 s | 32.0 s |
| No requests | 23.0 s | 30.6 s |
| Neither | 22.6 s | 30.2 s |
| No requests for objects | 23.4 s | 31.1 s |
| No `Resynchronize` | 24.2 s | 31.6 s |
| Fetched inputs, outputs and steps in the lowest class | 24.8 s | 32.2 s |
| Fetched blocks too | 23.1 s | 30.6 s |

So the guess was wrong. The flooders fetched every block that they already had, and block fragments precede all batches. That is only 6% of an entry member's uplink,
but the uplink is 90% full. Each `Resynchronize` also made every gateway push its uncertified blocks again, twice a second.

Real relays were sensitive to both. Three scaled networks ran at once, which by my mistake saturated the 32 cores, at a fifth of 2,500 tips/s on the worst working links. The median
tip took 40 to 44 s from its receipt under the whole flood, 34 to 36 s without junk, 34 to 39 s without requests, and 30 to 40 s without either, in three runs each.

## Changes

1. **A peer's requests have budgets** (`transfer/requests.rs`). Block fragments precede the batches only at the rate of 2.5 lanes, since an honest member lacks those of
   at most f gateways. Every other unplanned shard goes in the lowest class: 12 s of one copy of the admitted packets at once, and then a sixteenth of a copy. Further requests get only
   the header. A member needs a fetch only until its batch is retired, so a budget can delay the cascade only by stopping the retirements. After 6 s without one, every request is answered.
2. **A peer is resynchronized once in 2 s**, after three at once. It was once in 0.5 s.
3. **A peer's share of the downlink follows the load** (`member/load.rs`): 1.1 times what the plan needs for the largest open batch, and at least half of the full link's share. A member that lacks
   data, misses a member's heartbeats, has four open batches, or has retired none for 6 s gives the whole share, as before.

| Build | From the receipt | From the submission |
|---|---|---|
| Before | 25.1 s | 32.3 s |
| 1, with a limit of f lanes instead of a rate, and 2 | 23.2 s | 30.6 s |
| 1 and 2, and another change that shortens the newsroom's download | 22.5 s | 29.8 s |
| The same and 3 | 22.2 s | 29.6 s |

With direct joins, the same runs take 19.2 and 26.3 s, and 19.3 and 26.6 s without change 3. So the simulator, which has no router queues, shows almost no gain from that change.

**Change 3 has a cost.** A former flooder has no burst left, and sends at its smaller share when the group suddenly needs it. In `worst-moving-flood.toml` at three scales, the slowest tip took
27.4, 19.7 and 20.4 s from its receipt with the change, and 23.3, 21.1 and 19.8 s without it. The condition on heartbeats was added for that, and a later build with it took 24.8, 21.1 and 18.0 s. It does not help if the next faulty members keep sending them.

None of the three changes has an alternating measurement on real relays. [link-waits.md](link-waits.md) measures change 3 on production links, and shortens its burst.

The lab's flooder needed no change for these rules. It requests every object 100 times a second and sends junk at its link's rate, so it takes whatever these rules allow.

## Omitted heartbeats

Under change 3, one missing heartbeat gave every peer its whole share. So a flooder could omit its own, or profit from a dead member. The lab's `omit_heartbeats` tries that. In a simulated group
at 200 tips/s, the busiest flooder sent 459 KB per tip instead of 317, whether one or both omitted them. The tips were no later: at 2,500 tips/s under `flood` and `stall`, the slowest took
17.3 s from its receipt instead of 17.2, as the mean of four pairs. But the simulator has no router queues, and [production links](link-waits.md) lost up to 3 s with whole shares.

Now the whole share goes only to the remaining members of a group that lacks the heartbeats of f. Those are honest, and each is needed. Beside one dead member, the shares follow the load, as
they always have beside silent members. The cost is that a former flooder stays at its smaller share if one member dies while another turns silent. This was not run between machines.

## Rejected on paper

| Option | Why |
|---|---|
| Priority for the blocks of the f lanes that a peer fetched last | A cheater takes turns, and fetches each lane's last 8 s. With a longer memory, one late block costs an honest member its slot. |
| A sliver of the link, plus a refund for each shard of an object that f+1 headers attest | A cheater labels its junk with such objects, or sends correct shards late. It then gets an honest member's bytes, as under change 3, but in bursts at the moments of the honest transfers. An honest peer could also run into debt, with a window of stale shards ahead of the needed ones. |
| Credit for each decided batch | The same bursts. |
| A share from `admission_rate` | At the rates that matter, that is the full link's share. |
| A smaller share for a peer whose shards were never used | Those of a distant honest peer are unused until two near ones start to cheat. |

**What stands in the way.** A receiver cannot tell junk from a slow honest fragment in time, so a flooder can always send what an honest member would. Fewer junk bytes therefore need
a plan with fewer bytes.
