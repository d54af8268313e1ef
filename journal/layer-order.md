# The layer order, the order of shards, and the slices

## Problem

With 300 ms on every link, two members of each group that flood and stall made the slowest tip of 3,000 tips/s take 37 s from its receipt in the timed simulator. The links were
about half idle. A batch waits for its slowest path, and a path is slower than a member's link.

## Choices

[Direct joins](direct-joins.md) have since replaced the order 3 of this entry, before any release had it.

**Order 3.** In order 2, five paths carry three half-size fragments of every slice. In order 3, none carries more than two. The longest chain of joins stays at 10, but 12 of the
21 faulty pairs now reach it, and 3 did before. So a quiet batch gains nothing, and for some pairs loses one link delay in each group.

**Shards by step plus slice.** A member sent all slices of its earliest step first, while later joins had nothing to compute. The new order is the `Ord` of `Part`. The relay's
queues, its choice among peers, the simulator's links, and the receiver's guess of what is still queued all compare with it, so none of them can differ.

## Gains

`qmix-lab simulate attacks --scale 250 --kinds flood+stall --members 01,12,23,25`, for 30 s of 3,000 tips/s on 1,000 Mbit/s, with 300 ms on every link and epochs of 20 s.
Each cell is the slowest tip: the mean over the four pairs, and the worst pair.

| Build | From the receipt | From the submission |
|---|---|---|
| Before | 34.9; 37.7 s | 47.1; 53.4 s |
| Order 3 alone | 32.0; 33.0 s | 40.8; 41.9 s |
| Shards by step plus slice alone | 33.7; 35.8 s | 43.4; 44.1 s |
| Both | 31.1; 32.1 s | 40.5; 41.3 s |
| Both, and up to 16 slices (chosen) | 30.5; 31.4 s | 39.6; 40.8 s |
| Both, and up to 32 slices | 30.2; 31.1 s | 39.5; 40.6 s |

Over all 21 pairs, the last row has a mean of 30.0 s and a worst pair of 31.1 s from the receipt.

## Why 16 slices

A flood forces the most slices on a batch with few tips, which spreads its honest packets thinly. These are the median odds against guessing a tip among 1,000 honest packets.
The rows for 8 and 16 are from the test with the product's cut, and that for 32 from a model with independent slices, which gives 977 and 909 for the others too.

| Slices | Three private groups | Two | One |
|---|---|---|---|
| 8 | 977 | 761 | 126 |
| 16 | 909 | 519 | 61 |
| 32 | 727 | 296 | 32 |

The step to 16 gains 0.6 s for 7% of the crowd. The step to 32 gains 0.3 s for another 20%, and a member's work for each poll grows with the slices that it waits for.

The cap is part of the plan that `layer_order` selects. So a cascade of 0.4 keeps 8 for life, and no batch can be cut in two ways across an upgrade.

## Getting the order to existing networks

| Option | Outcome |
|---|---|
| Change the order of a running cascade at a reseed | Not built. Seeds, coin shares and stored steps of two orders would coexist, for a change that a cascade makes once. |
| `layer_order = 3` in the directory | Rejected. Every program of 0.3 and 0.4 refuses that directory, so the relays of an old cascade would never see the version that drains it, and old sources would be cut off. |
| A name that old programs ignore | Chosen. By itself it is unsafe: an old relay would bind its seeds to order 1, and stop at its upgrade. So a descriptor states its relay's highest order, and the authority uses the lowest. |

An existing cascade is replaced by a new one of the same relays, as for the replacement of a member.
