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
with secret masks. It now uses ternary logic behind `black_box`, at no cost that the noise lets us see.
Constant time rests on construction and on that one reading of the disassembly; no statistical timing test ran.

## Not built

If every layer rejected elements outside the prime-order subgroup, the shared secret would determine the
element, and a run of k layers would need k + 2 multiplications instead of 2k. On paper that saves a
fifth of a run of 7. It would add a third multiplication to a portable single layer, and replace a direct
argument about the replay filter with a subtler one.

Without IFMA, about an eighth of a layer goes to a public key that aws-lc-rs computes whenever it imports a
blinding scalar. Avoiding it takes an `unsafe` call into the C library.

## Result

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
