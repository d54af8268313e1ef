# A relay's processor time, apart from its links

## Problem

The target was 60% of 0.4's relay CPU time per tip at an MTU of 1,500, and 2,500 tips/s with 21 relays and all clients on 32
cores without IFMA. **Both are missed.** After [the second round](#the-second-round), a tip takes 71 to 73% of 0.4's time,
and that machine saves 81% of 2,500 tips/s. The first round, with `link-cpu.md`, had reached 83 to 85% and 65%.

## Method

One cascade ran for 32 s at 1,000 tips/s, with 4,000 mailboxes, two silent members in every group, and the lab's light clients,
which equal those of 0.4. The machine was an otherwise idle virtual one with 32 Zen 3 threads, which have AVX2 and VAES but no
AVX-512. Its host's other tenants moved a result by up to 8%. Profiles are `perf record -e cpu-clock -g`, sorted by the leaf
function or, in the kernel, by the system call. Microbenchmarks held all variants in one program and alternated them.

## Result

Alternating runs, in ms of relay CPU time per tip. The first pair ran under `perf`.

| Build | Run 1 | Run 2 | Run 3 | Median tip, s |
|---|---|---|---|---|
| 0.4 | 22.1 | 20.5 | 20.5 | 17.4, 16.0, 15.7 |
| 98cd468e | 18.2 | 17.0 | 17.3 | 14.4, 13.5, 13.7 |

That commit also has the encrypted handoff and the new layer order, which shorten the latency too. An earlier comparison had only
the changes under "Wake-ups" and "Signatures": 21.4 and 20.8 ms against 19.5 and 18.8.

µs per tip and relay in run 1, as the mean of the three groups. A tip is 1.33 packets here, and a relay peels 15 layers.

| Part | 0.4 | Now | Limit |
|---|---|---|---|
| X25519 | 373 | 326 | About 215: 26,000 field products for four packets, of 160 vector instructions each, at 2 per cycle and thread and 3.2 GHz |
| Wake-ups and scheduling, with Tokio | 190 | 113 | None is needed |
| QUIC and UDP | 91 | 58 | See `link-cpu.md` |
| Copies, zeroing, allocator and page faults | 122 | 95 | About 15: one copy for each layer and each transfer |
| AES and GHASH | 65 | 53 | About 25, with 256-bit instructions throughout |
| BLAKE3 and Reed-Solomon | 30 | 33 | Near it. The encrypted handoff added a pass. |
| Signatures and key exchanges | 43 | 43 | About 15, on the vector kernel |
| HTTP and TCP | 33 | 31 | |
| The rest | 89 | 85 | |

The limits are estimates on paper. With IFMA, X25519 takes about a third of that time, and the other parts decide more.

At 2,500 tips/s for 60 s, one run each, the machine is saturated and the scenario fails:

| Clients | Saved | Relays, ms per tip | Clients, ms per tip | Slowest tip |
|---|---|---|---|---|
| Real, under `perf` | 65% | 17.0 | 4.4 | 48.7 s |
| Light | 77% | 14.3 | 3.1 | 45.2 s |

**What stands in the way.** 32 threads allow 12.8 ms per tip. In the run with real clients, X25519 alone took 6.1 ms per delivered tip,
AES and BLAKE3 1.6, and the clients 4.4. That leaves 0.7 ms for the other 9. So this machine needs fewer curve operations for each
layer, which is a new packet format, or clients that run elsewhere.

## Wake-ups

Each layer of a slice took two passes on the rayon pool, of tasks of about 60 µs. Every pass woke most threads, and each then
yielded 32 times before it slept. Now one pass copies a chunk of the sorted packets, hashes and encodes it, and removes the next layer while
it is in the cache. A task has at least 256 packets, and two sets of buffers alternate, so nothing is freed and zeroed between layers. The
Reed-Solomon code also lost one of its multiplications, since the Lagrange coefficients sum to 1.

The bucket store's blocking calls ran on rayon pools too, and now run on threads that sleep at once.

| Threads, µs per tip and relay | Before | After |
|---|---|---|
| Computing, apart from X25519 | 176 | 127 |
| Bucket reads and acknowledgements, at the exit | 72 | 48 |

The threads that did not change were 12 to 14% faster in that second run too, so the gains are nearer 25 and 15 µs. Page faults and yields halved.

Rejected on paper: running a slice's layers on one thread, which adds about 0.3 s to a batch, and one Tokio runtime for each group of
connections, for about 1% of the total.

## The AVX2 kernel

A product compiled to 246 instructions, of which 145 were arithmetic. The rest were register copies and spills, and Zen 3 seems bound by
their total. µs per packet and layer, as the median on one thread / on all 32:

| Variant | Run of 3 | Run of 9 |
|---|---|---|
| 0.4 | 15.2 / 25.6 | 11.4 / 19.7 |
| 15 limb products instead of 25, in 213 instructions | 14.0 / 22.4 | 10.5 / 17.5 |
| **And three combs of five teeth from four layers on** | 13.8 / 22.8 | 9.9 / 16.2 |
| That, with the table lookup as a loop | 14.1 / 22.1 | 10.1 / 16.5 |
| That, with the carry as a call instead | 21.1 / 29.6 | 10.8 / 17.8 |

The 15 products multiply differences of limbs, whose sign doubles their range. They fit one binade only if limbs are at most 2^51, so the
carry is sequential now. High halves of 52 bits would avoid that, but the low half's base is then not representable in the correction.

On a Sapphire Rapids, the first change gains 4% and the second loses 2%. That processor has IFMA, so Zen 3 decided. Five teeth lose 3 to 19% with IFMA.

**A wrong choice that was caught.** Inlining the products gained 5% on the Sapphire Rapids, and was about to be kept. It loses up to 27% on Zen 3, and 44% on all
threads, presumably because the loop outgrows the cache of decoded instructions. Measure this backend on a processor that uses it.

Memcheck, with uninitialized scalars, reports no branch or address in the ladder, the short and the wide combs, or wrapping, and does report a deliberate
branch. Peeling's deepest stack is 12.5 KB.

## The layer cipher

The key stream came from AES-GCM, which also hashed the body for a tag that was discarded. µs per body:

| Key stream; hash | Zen 3, one thread / all | Sapphire Rapids |
|---|---|---|
| AWS-LC's AES-GCM; its GMAC | 1.28 / 2.25 | 0.64 |
| AWS-LC's CTR; its GMAC | 1.10 / 1.81 | 0.87 |
| **The `ctr` crate; AWS-LC's GMAC** | 1.00 / 1.71 | 0.77 |
| The `ctr` and `ghash` crates | 1.07 / 1.84 | 0.90 |

This costs a relay with AVX-512 about 0.5% of its time, and gains one without it 1.2%. The slower kind limits a cascade.

## Signatures

The check for keys of small order now compares encodings, which saves one of four decompressions. The entry's curve library went from 54 to 44 µs
per tip, of which the machine explains 6.

Not done: an exit member verifies 1,000 acknowledgements per second from 4,000 newsrooms, 50 µs per tip at this rate. A newsroom that sent one
signature to its three members in turn, and not a new one to each, would cut that to a third. But with two of them faulty, an output would then be
acknowledged after more than the 30 s for which it stays in its first tier.

## Tried and dropped

One run each, between two of 19.5 and 18.8 ms:

| Change | ms per tip | Page faults of the machine | Largest RSS, MiB |
|---|---|---|---|
| None | | 3.7 million | 347 to 351 |
| Fat LTO with one codegen unit, which builds in 597 s instead of 254 | 20.1 | 3.8 million | 348 |
| jemalloc keeps unused pages for 60 s | 19.9 | 3.4 million | 363 |
| jemalloc asks for huge pages | 18.6 | 0.9 million | 398 |

None of the times is outside the noise. Huge pages remove most faults, but cost 14% more memory.

## The second round

The method is the same, for 30 s. c4debc32 has [the new schedule](starved-processors.md), [batch verification](batch-verification.md), the kernel below, and direct joins and the
other changes since 98cd468e. The first pair ran under `perf`. The new build also pays for the lab's tracer, which 0.4 does not have.

| Build | Run 1 | Run 2 | Run 3 | Median tip, s |
|---|---|---|---|---|
| 0.4 | 21.6 | 20.8 | 19.6 | 16.1, 15.9, 15.5 |
| c4debc32 | 15.3 | 14.7 | 14.2 | 13.4, 13.3, 13.3 |

| µs per tip and relay in run 1 | 0.4 | Now |
|---|---|---|
| The vector kernel, which now includes the blocks' signatures | 372 | 285 |
| Link threads | 227 | 132 |
| Wake-ups outside the link threads | 82 | 34 |
| Layer cipher, BLAKE3 and Reed-Solomon | 68 | 57 |
| Curve libraries: gateways, TLS and acknowledgements | 37 | 26 |
| Copies, zeroing, allocator and page faults outside the link threads | 77 | 46 |
| HTTP, TCP, the state machine, disks and the rest | About 165 | About 145 |

At 2,500 tips/s with real clients, in one run, 81.4% were saved and the slowest took 34.1 s. A tip took 12.7 ms in the relays and 3.3 ms in the clients.

**What stands in the way.** 60% would be about 120 µs less. The kernel is 39% of the time, the links 18%, and the rest is many small parts. At 2,500 tips/s, relays and clients need 40 of the 32 threads.
By their layers, about two sevenths of the mixing in these runs is the silent members' own. Fewer curve operations for each layer need a new packet format.

### The kernel

A run of k layers takes about 2,300 + 1,000 k field products. With IFMA a product is about 125 micro-operations on two ports, and takes about 60 cycles of a core, so little is left there.

µs per packet and whole layer with AVX2, on all 32 Zen 3 threads, in two runs. Each row includes those above it. Instructions are Callgrind's count in the kernel, for a run of 4.

| Change | Instructions | Run of 3 | Run of 4 | Run of 7 |
|---|---|---|---|---|
| Before | | 28.4, 28.4 | 25.0, 24.2 | 21.4, 21.4 |
| A comb's entries in pairs P + Q and P - Q, which share products and a denominator; no addition to the neutral point | 100% | 27.3, 27.9 | 24.4, 23.4 | 21.0, 20.8 |
| Products in a fixed order with operands from memory, 179 instructions instead of 213; lookups blend from memory | 89% | 25.3, 25.3 | 23.2, 23.0 | 20.3, 20.3 |
| **Points are added and doubled in place** | 85% | 24.0, 25.8 | 23.0, 22.7 | 20.0, 20.0 |
| Not kept: four teeth for every run | | 24.2, 24.7 | 23.2, 23.4 | 18.8, 19.9 |
| Not kept: two combs of five teeth | | 25.3, 26.6 | 24.0, 24.2 | 21.2, 19.5 |

The pairs gain about 2% with IFMA, which is near the noise. I expected Zen 3 to gain as much as the instructions fell, since it seemed bound by their total. It gained a third of that, so the arithmetic
binds it too. A barrier after each carry, against spills, added copies instead. Memcheck, with uninitialized scalars, again reports nothing in the ladder, the three combs or wrapping, and does report a deliberate branch.

### Tried and dropped

One run each, beside one of 16.1 ms. The kernel's share, which none of them changes, shows the host's noise.

| Change | ms per tip | Kernel, µs | Largest RSS, MiB |
|---|---|---|---|
| None | 16.1 | 311 | 397 |
| Huge pages. A quarter of the faults remain, and they take longer in all. | 16.8 | 320 | 461 |
| Four arenas that never return memory. The faults stay, so in 30 s they come from growth. | 16.4 | 309 | 623 |
| Two I/O threads instead of eight. That would leave a gateway less for a flood of connections. | 15.3 | 304 | 398 |

A layer cipher of our own on VAES would save 2 to 3% on paper, for more `unsafe` code. Verifying acknowledgements in batches would save about 1.5%.

### A quiet cascade

12 newsrooms for 150 s at an MTU of 1,500, one run each on a shared machine. The traffic includes 7% for headers. The fall is probably that of the direct joins.

| Tips/s | The busiest relay's Mbit/s, 0.4 and 3c18e41c | A newsroom's GB a day |
|---|---|---|
| 1 | 34, 27 | 0.75, 0.74 |
| 20 | 48, 40 | 3.11, 3.15 |

## The release

**The target of 60% is missed, by more than before: 79 to 81%.** The scenario was written again from the method above, with links of 50 to 300 ms. Relay ms per tip, in alternating runs:

| Build | Run 1 | Run 2, with a busier host | Run 3 | Median tip, s |
|---|---|---|---|---|
| 0.4 | 18.6 | 19.7 | 18.1 | 14.5, 15.7, 14.3 |
| 34aa1f4e without [one job for each layer](slice-pipeline.md) | 14.3 | 14.0 | 14.5 | 12.6, 12.6, 12.8 |
| 34aa1f4e | 14.7 | 15.5 | 14.8 | 12.0, 12.1, 11.9 |

The new builds take about as long as c4debc32 did. Most of the change in the ratio comes from 0.4, which took 9% less than in the second round, for an unknown reason.
