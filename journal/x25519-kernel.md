# The X25519 kernel

## Problem

A packet is peeled 63 times in each of three groups, and a peel takes two X25519 multiplications. With
AWS-LC a layer costs 53 to 77 µs, which is 10 ms or more of CPU per packet. The target for one whole
layer (peel, sort, digest) was a tenth of a `sphinx-packet` hop with AVX-512 IFMA, and half of one without.

All times are from one core of a shared AMD Zen 5 virtual machine. Identical code varied by 1.8x
within a minute, so variants ran alternately and the tables give ranges.

## Choice

The starting plan was an 8-lane Montgomery ladder. But a member peels 3 to 11 consecutive layers in one
call, and every element and shared secret of that run is a multiple of the packet's first element. So the
kernel maps that element to Edwards form, does the 240 doublings once to build a comb table, multiplies
the *scalars* modulo the group order, and evaluates each product with 64 additions and 15 doublings. The
packet format does not change: the results equal those of RFC 7748.

- Points of the twist have no Edwards form and take the ladder, as does `open_entries`, which has one
  multiplication per point. A flood of twist elements therefore costs the ladder's time on top.
- Senders use the same comb on the layer keys. All lanes share a table, so a lookup is one permutation
  per limb.
- A zero denominator is masked before a shared inversion. Otherwise one low-order element would corrupt
  the results of seven other packets.

## Bound

The bound counts multiplier instructions at two per cycle and 2.8 GHz: 56 for a field multiplication with
its carry, and 36 for a squaring.

| Operation | Instructions per 8 points | Bound per point |
|---|---|---|
| Ladder | 112,000 | 2.5 µs |
| Comb table, with the square root | 123,000 | 2.7 µs |
| Comb multiplication | 31,000 | 0.68 µs |
| One layer of a run of 7: ladder / comb | | 5.0 / 1.75 µs |

AES-GCM, the key derivation and a seventh of the sort and digest add about 1 µs, for 2.8 µs in all. The
best measured layer of a run of 7 took 3.3 µs.

## What each change gains by itself

Each row removes one change from the final code. The figures are µs per packet and layer for 1,750 packets
of 3,222 bytes: the best time, then the worst per-process median, of 5 processes (run of 7) or 6 (single layer).

| Variant | Run of 7 | Single layer |
|---|---|---|
| Final | 3.6 to 6.5 | 9.0 to 15.0 |
| Ladder instead of comb | 7.1 to 10.7 | 9.5 to 16.4 |
| Blocks of 8 packets per inversion instead of 64 | 4.6 to 7.5 | 11.2 to 17.8 |
| No buffer pool | 4.1 to 8.3 | 11.7 to 19.4 |
| 2 combs for every run | 3.9 to 7.3 | same code as final |
| 4 combs for every run | same code as final | 9.9 to 17.4 |
| Table storage not reused | 3.8 to 7.0 | 8.7 to 15.1 |

The comb halves a long run and is no clear gain for a single layer. The last three rows are within the noise.
Table reuse was decided by another measurement: with 1,024 packets, glibc returned the tables and their
temporaries to the operating system after each block. That caused 228,000 page faults and 5.0 µs per layer,
against 3,700 and 3.4 µs with the tables built in place and reused. Whether it happens depends on the
allocator's history.

Two changes outside the kernel:

- **Packet hash, 4.1 to 2.2 µs.** BLAKE3 is slow on three chunks and a partial one. Padding to 4,096 bytes
  selects its 4-way code.
- **Portable wrapping, 4.7 to 1.9 ms per packet** (best times). The product of the scalars is converted to an
  equivalent clamped scalar, so AWS-LC can replace curve25519-dalek's unclamped ladder.

## What failed

Best times for a layer of a run of 7 with 256 packets, against 3.6 µs:

| Attempt | µs |
|---|---|
| Separate accumulators for low and high halves, to shorten dependency chains | 3.9 |
| Field multiplication not inlined | 4.2 |
| Multiplying by 19 with shifts and additions, its shift count read from memory | 6.4 |

The first table lookup used mask blends. The disassembly showed that LLVM had turned them into masked loads
with secret masks. It now uses ternary logic on a mask that is hidden from the optimizer (see "Constant time").

## Not built

If every layer rejected elements outside the prime-order subgroup, the shared secret would determine the
element, and a run of k layers would need k + 2 multiplications instead of 2k. On paper that saves a
fifth of a run of 7. It would add a third multiplication to a portable single layer, and replace a direct
argument about the replay filter with a subtler one.

Without IFMA, about an eighth of a layer goes to a public key that aws-lc-rs computes whenever it imports a
blinding scalar. Avoiding it takes an `unsafe` call into the C library.

## Result of the IFMA kernel

`qmix-lab bench peel`, release build, medians of three runs for each backend, at a load average of up to 54 on
32 cores. Times are µs per packet.

| | IFMA | `QMIX_X25519=library` |
|---|---|---|
| Single layer | 15.6, 14.0, 12.5 | 97, 101, 73 |
| `sphinx-packet` hop | 195, 200, 172 | 208, 183, 179 |
| **Speedup** | **12.5, 14.3, 13.8** | **2.1, 1.8, 2.4** |
| Worst single round | 4.9 | 1.6 |
| Layer of a run of 7 | 7.7, 5.9, 5.3 | 93, 93, 69 |
| Wrapping, 63 layers | 248, 221, 196 | 3,136, 3,226, 3,006 |
| Opening a bucket entry | 9.4, 8.5, 7.6 | 44, 45, 45 |

The portable backend meets its target with no margin and missed it in one run of three. In quiet moments the
kernel took 136 µs to wrap a packet in a call of 256, 1.5 ms to wrap one alone, and 4.7 µs to open an entry.

## The AVX2 backend

Its field of ten digits was later [replaced by one on FMA](packet-format-2-cryptography.md#avx2-with-fma).

On an idle Zen 3 the library backend reached only 1.8 to 1.9 times the speed of a `sphinx-packet` hop, and
most volunteers' machines have AVX2 but no IFMA. The algorithms are now generic over two traits, which
`ifma.rs` and `avx2.rs` implement.

The AVX2 field has ten digits of 26 and 25 bits, packed in pairs. An element is therefore five vectors in
both backends, and additions, selections and table lookups are shared code. A product is carried at once,
and sums need no carry, with one exception in the doubling. Unit tests assert the bound of every factor.

Considered on paper and not built: signed digits (20 more instructions per product), Karatsuba (its sums
times 19 exceed 32 bits) and double-precision FMA (fewer instructions, but on fewer ports of Intel cores).
curve25519-dalek's AVX2 field is private.

**Method.** Everything below ran on one core of the shared Zen 5 machine, which has IFMA, with
`QMIX_X25519` forcing the backend. No processor without IFMA was measured. Times are thread CPU time in µs
per packet, and per layer for peeling. A process ran all operations in turn for 5 s, on 64 packets unless
stated. A cell is the range of the best times of three processes that alternated with the other variants.
Medians were up to 2.3 times the best times.

**Bound.** A multiplication compiles to 262 arithmetic instructions and a squaring to 175. A single layer
takes about 2,130 and 1,500 of them for four packets: 18 µs per packet at four instructions per cycle and
2.8 GHz. The best whole layer took 23 µs.

| AVX2 variant | Single layer | Run of 7 |
|---|---|---|
| Products inlined | 29.0 to 29.9 | 12.7 to 13.3 |
| **Products called** | 23.0 to 25.2 | 10.7 to 11.8 |
| Called, with one operand forced into memory against spills | 25.7 to 26.9 | 12.0 to 12.3 |

The first row was an accident: `#[inline(never)]` did not hold on a function with `target_feature`.

The workloads of `qmix-lab bench peel` (1,750 packets, median of 5 rounds), built into a separate program
and timed by thread CPU time, three runs each:

| | `ifma` | `avx2` | `library` |
|---|---|---|---|
| Single layer | 7.3, 14.4, 10.8 | 30.6, 61.1, 30.9 | 77.7, 68.7, 64.2 |
| `sphinx-packet` hop | 139, 132, 133 | 116, 189, 122 | 156, 149, 122 |
| **Speedup** | **19.0, 9.2, 12.3** | **3.8, 3.1, 3.9** | **2.0, 2.2, 1.9** |
| Worst single round | 7.0 | 1.9 | 1.1 |
| Layer of a run of 7 | 3.6, 6.2, 5.0 | 16.9, 20.2, 16.2 | 70.0, 62.1, 56.5 |
| Wrapping, 63 layers | 147, 196, 182 | 701, 978, 628 | 2,444, 2,074, 2,404 |
| Opening a bucket entry | 7.0, 5.9, 7.7 | 21.0, 25.1, 21.3 | 38.0, 24.7, 28.6 |

## Small wrapping calls

A call with one packet used one lane of eight, inverted 63 times and built 66 comb tables. Each row adds one
change to the row above, on IFMA.

| Change | Wrap 1 | Wrap 4 | Wrap 16 | Wrap 64 | Peel, run of 7 |
|---|---|---|---|---|---|
| IFMA-only kernel | 1,325 to 1,420 | 358 to 384 | 155 to 165 | 122 to 137 | 2.89 to 3.01 |
| Generic kernel | 1,316 to 1,476 | 355 to 393 | 154 to 165 | 122 to 137 | 2.80 to 3.16 |
| Groups share vectors and inversions | 636 to 695 | 233 to 249 | 144 to 159 | 124 to 134 | 2.79 to 3.02 |
| Key tables cached | 254 to 272 | 138 to 150 | 117 to 124 | 119 to 123 | 2.78 to 2.95 |
| No t coordinate before a doubling | 253 to 255 | 135 to 142 | 115 to 117 | 113 to 118 | 2.68 to 2.79 |

The cache holds four key sets, 1.9 MiB of public data. A process that alternates among more of them gets the
third row. With AVX2, the first packet for new keys takes 2.4 ms at best, against the library's 1.7 ms, and
later ones 0.9 ms.

Rejected:

- **13 combs instead of 4 for senders.** 109 to 119 µs in a call of 64, but 286 to 288 µs for one packet,
  twice the time for new keys and three times the memory.
- **Reading 60 instead of 64 bytes from BLAKE3**, which avoids its multi-block routine. No measurable change.

IFMA before and after all changes, as best time / median of each process:

| | Before | After |
|---|---|---|
| Single layer | 6.13 / 7.93, 6.25 / 13.86, 6.35 / 8.56 | 6.45 / 8.17, 6.72 / 8.38, 5.92 / 8.06 |
| Run of 3 | 3.53 / 4.45, 3.58 / 7.91, 3.60 / 4.69 | 3.52 / 4.30, 3.41 / 4.49, 3.52 / 4.45 |
| Run of 7 | 2.81 / 3.52, 2.81 / 6.19, 2.83 / 3.69 | 2.74 / 3.39, 2.73 / 3.44, 2.72 / 3.49 |
| Run of 15 | 2.50 / 3.15, 2.57 / 5.61, 2.59 / 3.30 | 2.49 / 3.02, 2.45 / 3.07, 2.47 / 3.11 |
| Wrap 1 | 1,303 / 1,635, 1,312 / 2,794, 1,319 / 1,661 | 255 / 316, 256 / 330, 255 / 328 |
| Wrap 16 | 151 / 189, 151 / 318, 151 / 196 | 116 / 140, 118 / 147, 118 / 146 |
| Opening an entry | 4.35 / 5.65, 4.49 / 9.24, 4.61 / 5.92 | 4.61 / 5.61, 4.61 / 5.77, 4.53 / 5.72 |

A single layer and opening an entry are unchanged within the noise.

## Constant time

Valgrind has no AVX-512, so a process under it selects the AVX2 backend. With the scalars left
uninitialized, Memcheck reports every branch and address that depends on them. The test-only bound
assertions must be disabled for this.

It found that LLVM had merged a blend and a store in the shared inversion into `vmaskmovpd`. Hiding the mask
did not help, because the intrinsic itself becomes a selection, so the blend is now inline assembly. After
that the ladder, both peeling shapes and wrapping gave no report, and a deliberate branch on a product gave one.

The IFMA disassembly also had masked memory operands outside the table lookup. All its selections now use
ternary logic on a hidden mask, at no measurable cost. For IFMA, constant time rests on construction and on
the disassembly. No statistical timing test ran for either backend.

The kernel's deepest stack use measured 16.6 KB, within the 32 KiB that peeling erases. Wrapping now erases
its stack too, and the heap temporaries of the shared inversion are zeroized.
