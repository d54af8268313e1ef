# Coded push in place of the mixing plan

## Problem

At 6d2362f three workers computed each layer and all three had to attest it, so any of 21 relays could hold a batch until
it was detected. Detection took timeouts, which cheaters gamed and load set off. At 100 tips/s or less,
`tamper-then-stall` took 113 s, `stall-and-pause` 50 s, and `moving-cheaters` left 4,021 of 4,494 tips undelivered
without an alarm. `mixing-plan.md`, `cheating-workers.md` and `stalling-workers.md` describe that design.

## Design

All five holders compute each layer and push one fragment each (`docs/architecture.md`). These choices differ from the first
draft of the design:

| Draft | Built | Reason |
|---|---|---|
| A header with the hashes of all five fragments | A header with the hash of each chunk of the step | A sender hashes one copy instead of 5/3, and computes only its own shard. The fetcher's header is then the certified manifest, which exists already. Each chunk can come from another three senders. The price is up to 10 decodings of a chunk until a liar is found. |
| 3 of 5 for pushes, 3 of 7 for fetches | 3 of 7 for both, indexed by member | One code, one assembly and one request message serve pushes, fetches and retries. |
| One request for a lane's range | One object per block, all requested at once | Each block has three honest holders, but not the same three, so possibly no three members have the whole range. |
| One header reaches f+1 | Two may | Two cheaters and an honest member that holds a fork agree on a wrong block. The assembly decodes both, and the lane picks by hash. |
| The leader sends the certificate, the others after a delay | Everyone sends it at once | It is small, and this deletes a timer. |
| Retrying lets a batch finish after more than f liars | A delivered step can be refuted | Three liars in turn can make an honest joiner trust a wrong step, and it then lacks nothing that it could ask for. |

My first repair for the last case downloaded every step of a stuck batch again. On 50 Mbit/s links, where batches are slow
and not wrong, those downloads had the higher priority and competed with the batch. Now only headers are repeated (ca58682).

## Both designs

Slowest tip from submission. The first three rows have emulated delays, and the others packet-level delays between 21 machines (`peak.md`).

| Run | The plan, 6d2362f | Coded push |
|---|---|---|
| `tamper-then-stall` | 113 s from the receipt | 19.7, 20.6, 20.1 s |
| `stall-and-pause` | 50 s from the receipt | 26.4, 26.2, 26.8 s |
| `moving-cheaters` | Stuck | 25.5, 19.4, 19.1 s |
| `kill` at 3,000 tips/s, alternating | 30.8, 32.1, 29.9 s | 24.6, 23.2, 24.3 s |
| `stall` at 3,000 tips/s | 53.0 s | 26.3 to 35.2 s |

Each design met the attacks that were written against it, so only `kill` is the same fault in both columns. The protocol crate
went from 86 duration constants to 31.

What got worse, as medians of three alternating runs on one 32-core machine without IFMA, at 1,000 tips/s and without faults:

| | 6d2362f | 47d8d4d |
|---|---|---|
| Median and slowest tip | 8.5 and 9.9 s | 10.0 and 12.9 s |
| Relay CPU per tip | 18.2 ms | 23.2 ms |
| Egress of the busiest member per tip | 25.7 KB | 37.0 KB |
| Largest RSS | 208 MiB | 340 MiB |

The longer batch interval hides part of the cost at that load, and adds to the latency. Between machines under `kill`, a tip takes
28 KB instead of 19, and 9 ms instead of 6. Links below about 180 Mbit/s now carry nothing, where 200 Mbit/s carried 1,750 tips/s.

At 600 tips/s on the same kind of machine, the first complete version (70507d9) saved 69%, 67% and 77%, with 73 to 79 ms of CPU per tip.
47d8d4d saved everything three times, with 27 ms.

## Each part by itself

The simulator at 1ffa9ed, with one part switched off in a throwaway build: 5,000 tips/s, 50 to 300 ms, 250 Mbit/s per path.
Seconds from receipt to inbox, median / slowest, from one deterministic run each.

| Variant | No faults | Members 0 and 1 of every group silent |
|---|---|---|
| As built | 9.2 / 12.4 | 13.5 / 19.0 |
| One slice | 13.4 / 15.1 | 20.7 / 34.5 |
| Mixing only after the acceptance certificate | 9.9 / 12.9 | 14.0 / 20.0 |
| Every sender starts at chunk 0 | 9.4 / 12.4 | 13.5 / 19.0 |

Different starting chunks gain almost nothing at this load. I kept them because they are two lines. The busiest member
sends 30.8 KB per tip without faults and 31.1 KB with them, so "done" arrives too late to save bytes until links queue.

One job takes a slice through a member's whole run of layers, so that they share one comb table. A layer with its fragment
then takes 5.5 µs per packet, against 7.8 µs for a single layer without coding. Decoding took 3.4 µs. I expected the late
release of a run's first fragments to cost time. A trace between machines showed 0.3 to 0.5 s of computing on a slice's
path through a group, against 2.2 s of propagation and up to 6 s in link queues.

## Tried and dropped

| Change | Result |
|---|---|
| Hand off only to the five holders of the next group's first layer, which forward fragments to the other two (the commit "Try handing off only to the first layer's holders", reverted) | Simulator, 5,000 tips/s under `silent`: the busiest member sends 28.7 KB per tip instead of 31.1, but the slowest tip takes 19.9 s instead of 19.4. Latency binds first. Not run between machines. |
| Run the compute threads at nice 10 | I blamed the loss during a large batch on starved network threads. Between machines, `stall` at 3,000 tips/s took 32.5 s, against 28.3 and 34.2 s without it. |
| The same, and lower a link's rate only after two lossy rounds | 26.6 and 30.6 s. A similar rule took 66 s instead of 42 at 5,000 tips/s. |
| Up to 16 slices | Simulator, `stall` at 3,000 tips/s: the slowest tip takes 28.2 s from submission instead of 29.2. I had estimated 2 s. That is too little for half the anonymity when only one group is honest. |
| 1 s less grace in an epoch's last batch | The same scenario: 23.7 s from the receipt instead of 26.0, but 29.6 s from submission instead of 29.2. |

## Not tried

- A lower priority for peers that send nothing. It would free 2/7 of the bytes under `silent`, but a cheater that sends
  late or in every other batch keeps its priority.
- A smaller envelope with a proof of knowledge in place of 21 tags.
