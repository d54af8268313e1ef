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
the scenario sets `stamp_hash_count`. An honest overload in which thousands of sources per second keep posting with stamps is
**not measured**. It costs gateways a handshake and a hash for each waiting source every 2 s or more.

The first run of `outsiders.toml` saved 253 of 438 tips. The outsiders' hashing had an unbounded queue on the same few
blocking threads on which honest sources verify keys and receipts. With their own threads and a 1 s deadline, all 438 were saved,
and the outsiders computed 5.51 of their 5.54 million hashes.
