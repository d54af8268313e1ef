# Proof of work against outsider floods

## Problem

Gateways admitted packets in order of arrival, and failed health checks slightly before they refused posts. Junk skips the
health check, so any flood above the capacity kept a lane above that limit and locked out every honest source.

## Options

| Option | Outcome |
|---|---|
| The group votes on a level in its reports and certifies it | Not built. It changes stored and hashed reports, needs a controller with two timers and a freshness rule for certificates, and a missed deadline shows a slow device. |
| Each gateway announces its own level | Not built. A cheater could give one source a level, and so a posting time, of its own. |
| The source doubles its work after each refusal | Not built. The level would show how often it was refused, and a cheater could waste the longest round. |
| A priority queue at the gateway | Not built. Queued packets hold connections and can outlast their epoch. |
| The same work for every post, and a limit that grows with the level | Chosen. |

Hashing has no memory: n posts of 4,096 hashes reach a level as often as one post of n times as many. So nobody needs
to know the level. The leaky bucket already had 2 s between the gateway's limit and its peers', and half of that became the
priority range. No record or peer message changed.

A challenge per connection replaced one that binds the epoch's keys and the packet. It costs a round trip, but needs no set of spent
stamps and no keys for a resumed packet. Equi-X verifies faster for its cost, but its crate is under the LGPL. Argon2 was a dependency
already.

## The lab

`overload.toml` refuses 1,750 sources per second, whose first stamps alone would take 1,100 cores. So lab sources work only if
the scenario sets `stamp_hash_count`.

The first run of `outsiders.toml` saved 253 of 438 tips. The outsiders' hashing had an unbounded queue on the same few
blocking threads on which honest sources verify keys and receipts. With their own threads and a 1 s deadline, all 438 were saved,
and the outsiders computed 5.51 of their 5.54 million hashes.

## Cheating gateways

No gateway tells a source how much to work. Every post has the same work and duration, for tips and cover.

| Attack | Why it fails |
|---|---|
| Make one source work or wait without a flood | That takes refusals or failures of f+1 members. |
| Mark a source with a level of its own | There is no level to announce. |
| Hide the flood | The source turns to stamps after f+1 refused posts. |
| Waste a source's work, or stall | The source visits all members in turn. A cheater gets one post in seven, and holds it up for at most 6 s (12 s through a proxy). |
| Replay or steal a stamp | It is valid once, on one connection. |
| Forward an honest gateway's challenge, and spend the source's stamp there | This worked in 0.2. The hash now includes the key that the source pinned for the connection. A TLS exporter would bind as much, but needs the session in the route. |
| Admit junk without stamps | That fills only the cheater's own lane. |

## The attacker that it stops

**About 2,500 cores per cascade,** or 25 million hashes/s. Below that, 99% of tips get a receipt within 120 s. This is a
calculation, for these assumptions:

| Quantity | Value |
|---|---|
| Spare rate: the default `admission_rate` on five honest lanes, less 1,000 honest packets/s | 1,500 packets/s |
| Posts to honest gateways in 120 s, with 350 ms round trips and two gateways that stall | 19 |
| Chance that one of them has level 14 | 99.1% |
| Hashes that fill the spare rate at level 14 | 24.6 million/s |
| Hashes per attacker core; the reference implementation computes 6,200/s on an AMD EPYC virtual core | 10,000/s |

The figure is proportional to the spare rate, so each further cascade adds as much.

`qmix-lab run scenarios/outsiders.toml` posts 700 valid junk packets/s for 120 s to 21 relays that admit 140. The junk has a
budget of 44,800 hashes/s, about 7 cores. The epoch changes, and two gateways turn silent halfway. This is one run on 32 shared AMD
EPYC virtual cores, with 50 to 300 ms delays between relays and none to sources:

| Tips saved | Time to receipt, p50 / p99 / max | Receipt to inbox, max | Junk saved |
|---|---|---|---|
| 438 of 438 | 3.8 / 15.8 / 21.6 s | 19.3 s | 14,590 of 86,324 |

## Honest overload

With stamps nobody was refused any more. The excess sources kept posting until their timeouts, each with a connection and a handshake
every 2 s. Four relay processes that admit 80 tips/s got 160 for 120 s, with a timeout of 60 s. Sources computed 8 hashes, and a
throwaway build lowered the counted level to match:

| Sources | Waiting at the end of the load | Refused before posting | Posted without a receipt | Receipt, p50 / p99 |
|---|---|---|---|---|
| Without stamps | 30 | 9,568 | 0 | 0.4 / 1.2 s |
| With stamps | 7,250 | 0 | 5,507 | 24 / 60 s |
| And a limit on refused stamps (chosen) | 800 | 8,724 | 18 | 8 / 42 s |

All three kept the throughput. Scaled to 2,500 tips/s, the second row is 32,000 connections per gateway, above its cap, and 16,000 posts/s,
whose packets alone take 400 Mbit/s.

A gateway now fails stamped health checks while it refuses stamps of level 12 at over 2.5 times its lane's rate. A limit on open challenges
or on all refusals would let a flood lock sources out for free. This one costs 25 million hashes/s, as much as outbidding them. Above that,
sources are now refused instead of delayed.
