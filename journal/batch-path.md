# Time and CPU on a batch's path

## Problem

With two members silent, two links into member 5 saturate first (`peak.md`). A handoff starts only after the certificate, and
the exit's two non-holders get the output only after the merge. Relay CPU per tip was 27% above 6d2362f.

## Latency

Throwaway builds in the timed simulator, with one change each: 200 Mbit/s per path, 50 to 300 ms, and members 0 and 1 of
every group faulty. Seconds from the receipt, median / slowest, each the mean of three seeds.

| Variant | `silent`, 3,000 tips/s | `silent`, 5,000 | `stall`, 3,000 |
|---|---|---|---|
| Before | 13.5 / 17.8 | 19.2 / 21.6 | 14.4 / 20.3 |
| The exit sends each slice's output to its non-holders | 13.4 / 17.7 | 19.2 / 21.5 | 14.3 / 20.2 |
| The handoff starts at the merge | 12.9 / 16.9 | 18.4 / 20.7 | 13.8 / 19.5 |
| A layer order with at most three joins per member | 13.2 / 17.2 | 15.2 / 18.8 | 14.1 / 19.1 |

- **Exit output per slice: dropped.** Most of that stage is two link delays, which stay. It would also show the slices' outputs
  to the one pair of members that does not see them now.
- **Early handoff: dropped.** No packet may leave a group without a certificate. Sending the fragments encrypted, and the key
  after the certificate, would keep that rule. It needs a second form of every handoff shard, for 0.6 to 0.9 s.

## The layer order: built and reverted

The commit "Try a layer order with at most three joins per member" has it, from a search by simulated annealing. It keeps 4 joins
in sequence without faults and at most 10 with two. It gains most where single paths saturate. Over all 21 silent pairs at
5,000 tips/s for 30 s, the slowest tip takes 22.3 s instead of 24.3.

Seeds are bound to the order, so it is a cascade parameter, and a directory file without it means the old order. A devnet of
6d2362f with groups of seven, two tips in flight and one wiped disk resumed and delivered both.

It fails three admission tests, which make members 3 and 5 faulty on slow links. The slowest tip took 30.5 s, and the admission window kept
only half to two thirds of the capacity. That pair is the easiest one in the present order, and a hard one in the new order. The window aims at
22 s, and oscillates if a pair needs longer at full load. **The present order has that defect too.** Tips per second that were saved
from 110 to 170 s of overload on 400 Mbit/s, before relays measured their links, where the test then required 1,197:

| Silent members | 3, 5 | 0, 1 | 1, 4 | 2, 6 | 4, 6 | 0, 2 |
|---|---|---|---|---|---|---|
| Present order | 1,365 | 1,175 | 1,178 | 1,131 | 1,149 | 1,146 |
| New order | 933 | 1,353 | 1,336 | 1,289 | 1,243 | 1,076 |

The order is worth another try once admission holds for every pair.

## CPU

`perf record -e cpu-clock` of 21 relays at 1,000 tips/s, with IFMA, on an overloaded machine. The profile is flat:

| Part | Percent of relay CPU time |
|---|---|
| X25519 for layers and cover | 24 |
| System calls, page faults and thread switches | 23 |
| Copying and erasing memory | 8 |
| AES-GCM | 6 |
| BLAKE3 | 5.5 |
| Reed-Solomon arithmetic | 2.9 |

`hash_packet` takes 1.1% with its copy, and the second `BucketTable` of a batch 0.1%. Both stay.

The Reed-Solomon library computed all four recovery shards in order to keep one, in fresh buffers that the allocator then erased.
One Lagrange interpolation on the library's multiplication now computes only the shards that are needed, in tiles of 4 KiB.
Microseconds per packet in three alternating runs:

| | The library's FFT | Interpolation |
|---|---|---|
| Encoding, mean of all members | 0.47, 0.28, 0.29 | 0.22, 0.20, 0.22 |
| Decoding and hashing, mean of all sets of senders | 3.4, 2.3, 2.4 | 1.15, 1.16, 1.16 |

In a second profile, scaled by the time of the X25519 kernel, that saves 2% of relay CPU time. Whole runs varied far more than that.
Memory is unchanged: a member keeps 15 fragments of each open batch, since it may have to send them again.
