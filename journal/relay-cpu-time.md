# A relay's processor time, apart from its links

## Problem

The target was 60% of 0.4's relay CPU time per tip at an MTU of 1,500, and 2,500 tips/s with 21 relays and all clients on 32
cores without IFMA. **Both are missed.** With the changes here and those of `link-cpu.md`, a tip takes 83 to 85% of 0.4's time,
and that machine saves 65% of 2,500 tips/s.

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
