# The cryptography of packet format 2

## Problem

Format 2 replaces 63 tags by one signature and a wide-block cipher, and sent cover by derived cover. That saves bytes,
and adds computations that format 1 did not have: a signature check on seven members, a rewrite of every body on five,
and a map to the curve for every cover packet. One layer had to stay 10 times faster than a `sphinx-packet` hop, and a
relay without IFMA had to become cheaper.

## Method

All times are µs per packet on one core of a shared AMD Zen 5 virtual machine, at load averages of 50 to 310 on 32 cores.
`QMIX_X25519` forced the backend; no processor without IFMA was measured. Unless a table says otherwise, a throwaway
program ran each operation on 256 packets in turn for 4 s and kept its best time. A range covers three such processes,
which ran beside those of the variant that they are compared with. One figure is one process.

## The layer cipher

Peeling is `head = AES(k1, head ^ GMAC(k2, tail))`, then `tail ^= CTR(k3, head)`. The prototype took 1.2 µs.

GMAC and the key stream now share one AES-GCM key. GMAC encrypts only the counters 0 and 1, and the key stream starts
at 2, so their AES inputs are disjoint for every nonce. That saves one key setup, and the blinding scalar and both keys
fit one 64-byte BLAKE3 output. The key stream is AES-GCM with its tag discarded, and the head uses the `aes` crate.
Its nonce has only 96 bits of the head, so a changed input keeps its key stream with probability 2^-96.

| | Time |
|---|---|
| The cipher, with its key setups and the stack erasure | 0.63 to 0.68 at best, up to 1.0 |
| A whole first layer on IFMA, format 1 (3,222 bytes) | 7.2 to 8.4 |
| The same in format 2 (2,166 bytes) | 5.8 to 6.6 |

The cipher is a tenth of a layer, so no other AES library was tried.

## The exit's rewrite and derived cover

With `elligator2` and `curve25519-dalek`, a rewrite takes five field exponentiations or more and a fixed-base
multiplication. The kernel gets the branch of the map and the point's second coordinate from one vector exponentiation,
shares its inversions across 64 packets, and multiplies the seed with the senders' comb.

| | Libraries | Kernel |
|---|---|---|
| The exit's whole last layer, `ifma` | 37.2 | 5.1 to 5.7 |
| The same, `avx2` before the change below | 48.9 | 21.2 to 21.3 |
| A packet of derived cover, `ifma` | 10.3 | 0.8 |
| The same, `avx2` | 10.2 | 1.7 |

The exit's last layer is now cheaper than any other, because it does not blind the element. The `library` backend keeps
the libraries, and a test compares the three backends. A comb for 128-bit seeds would halve one of the multiplications,
about 2 µs of several milliseconds per tip, and was not built.

## The encoding

The design lifted a representative to the point with an even x, so an attempt succeeded once in four. Bit 255 of the
representative, which was padding, now carries the sign, and an attempt succeeds once in two. A body takes 84 to 90 µs
at the source. The version with four attempts was not built.

`elligator2` 0.1.0 is pinned. A model read its map, its inverse and its field code, which wraps `fiat-crypto`, and found
no error. It recomputes the square root of -1 in every call, which costs one exponentiation. It matches Monocypher's
published vectors, and the Python tests recompute `vectors/` with Monocypher itself.

## Verification

`ed25519-zebra` implements the predicate, and one packet is a batch of one, so there is one code path.

| Packets in the batch | 1 | 32 | 256 |
|---|---|---|---|
| Verification | 49 to 50 | 24 to 25 | 23 |

Conversion to the mixed form adds 4 µs. Seven members and one gateway thus spend about 0.25 ms on a tip. The check for
small order decompresses each key a second time; a list of the 14 forbidden encodings would save an estimated 3 µs. That
and a batch equation on the kernel were left out: all members must agree on this predicate, and a library with its own
test suite is worth a few percent of a relay's time.

## Wrapping

One element passes through all groups, so only packets can share vectors. The sender's code lost its dimension of groups,
and format 1 calls it once per group. The cache of key tables grew from 4 sets to 16, since a load generator alternates
among cascades and epochs.

| Packets in the call | 1 | 16 | 64 |
|---|---|---|---|
| `ifma` | 799 | 172 | 156 |
| `avx2` before the change below | 1,609 | 551 | 521 |

A single packet is about three times slower than in format 1 ([255 µs](x25519-kernel.md#small-wrapping-calls)), which no
source notices. With sealing (29 µs) and encoding, 20,000 packets/s take 5.4 IFMA cores.

## AVX2 with FMA

A tip is peeled 315 times, and the field multiplication is nearly all of that without IFMA. With ten 32-bit digits it
compiled to 272 arithmetic instructions and 131 moves. [The first kernel](x25519-kernel.md#the-avx2-backend) had rejected
double precision on paper, and that was a wrong guess. Five limbs of 51 bits in doubles take two fused multiply-adds, a
subtraction and two integer additions per limb product: 145 arithmetic instructions and 90 moves, and 26 more for the
carry. The integer columns are those of the IFMA backend, so both now share the lazy carry.

| Variant | Single layer | Layer of a run of 4 | Of a run of 7 |
|---|---|---|---|
| Ten digits | 24.4 to 24.7 | 13.9 to 14.0 | 11.7 to 11.9 |
| FMA, with plain loops | 27.7 to 28.5 | 16.5 to 17.1 | 14.1 to 15.0 |
| Unrolled by macros, and the factor 19 hidden from the optimizer | 18.3 to 19.1 | 11.1 | 9.4 to 9.6 |
| That, with the order of the additions fixed by barriers | 23.0 to 24.0 | 13.2 to 13.8 | 11.4 to 11.9 |
| That, ordered by column | 22.4 to 24.2 | 13.0 to 15.2 | 11.4 to 13.3 |
| Barriers and columns, with products called instead of inlined | 18.2 to 19.3 | 10.7 to 11.4 | 9.3 to 9.4 |
| **No barriers, products called** | 18.5 to 19.1 | 10.7 to 10.9 | 9.2 to 9.3 |

In the second row LLVM kept the loops, computed the columns' constants at run time, and turned the shifts and additions
for 19 into an emulated 64-bit multiplication. Calling the products gains about 3%, which is near the noise. Intel cores
run floating-point instructions on fewer ports, so their gain may be smaller. The backend now needs FMA as well as AVX2.

Considered on paper and not built: twelve limbs of 21 bits with exact sums (about 200 instructions), chaining the high
halves of signed limbs (7% fewer, but more on the floating-point ports), and combs with five teeth (3%).

**Constant time.** Memcheck ran the AVX2 backend with the layer seeds and a sender's private keys marked undefined,
through three runs of layers, the rewrite and wrapping. Its one report is the comparison with the reply prefix, which
shows only whether a body is a reply. Every double is an integer, so none is subnormal. Processor vendors do not promise
constant time for FMA, and no statistical timing test ran.

## Result

`qmix-lab bench peel` at 61890b5: medians of five rounds of 1,000 packets, three runs, at load averages of 165 to 310.

| | `ifma` | `avx2` | `library` |
|---|---|---|---|
| Single layer | 9.3, 8.7, 10.3 | 24.7, 25.9, 25.4 | 72, 67, 69 |
| **Faster than the hop** | **14.5, 15.6, 13.6** | 5.8, 5.5, 4.5 | 1.9, 2.1, 2.0 |
| Layer of a run of 4, with its fragment | 6.2, 6.0, 7.2 | 14.6, 15.4, 15.6 | 71, 57, 70 |
| The exit's last layer | 7.6, 7.3, 9.2 | 21.5, 22.6, 21.7 | 73, 75, 74 |
| Verification and conversion | 42, 40, 43 | 39, 40, 39 | 42, 42, 40 |
| Derived cover | 2.6, 2.6, 2.5 | 3.3, 3.4, 3.4 | 14, 15, 14 |
| Encoding | 115, 110, 123 | 114, 116, 114 | 123, 109, 111 |
| Wrapping | 210, 199, 230 | 529, 564, 548 | 2,519, 2,291, 2,456 |

## Attacks

`crates/qmix-crypto/tests/attacks` runs each attack against the product and against a control without the rule.

| Rule | Attack | Product | Control |
|---|---|---|---|
| A wide-block cipher | A newsroom removes a flipped bit and opens the tip | 0 of 100 | 100 with plain CTR |
| Its direction | A tagged copy shares bytes with its original | 0 of 100 | 100 with the inverse |
| One predicate | A gateway accepts a packet with torsion, and the members reject its block | 0 of 256 | Some, with dalek's strict and batch checks |
| No key of small order | Anyone signs, and the element stays 0 | All 14 encodings rejected | All accepted by ZIP-215 alone |
| A proof of the scalar | Posting a victim's element or its negation | Rejected | The victim's element at the last layer |
| The filter hashes the Montgomery form | A key and its negation | One hash | Two |
| Cover from a map | Predicting its output from public values | 0 of 100 | 100 |

The body's uniformity has eight statistics. The test uses 1,000 bodies; these means are from one run with 20,000.

| Control | Statistic | Uniform | Derived cover | Tips | Sources' cover | Control |
|---|---|---|---|---|---|---|
| Fixed selector | Its lowest bit | 0.5 | 0.503 | 0.503 | 0.497 | 0 |
| No Elligator | The 32 bytes are on the curve | 0.5 | 0.496 | 0.503 | 0.504 | 1 |
| Short seed | Its highest bit | 0.5 | 0.506 | 0.503 | 0.498 | 0 |
| Fixed sign | The sign of the decoded point | 0.5 | 0.501 | 0.501 | 0.503 | 0 |
| Fixed low-order part | The point has prime order | 0.125 | 0.128 | 0.126 | 0.122 | 1 |
| Fixed branch | The branch | 0.5 | 0.502 | 0.500 | 0.494 | 1 |
| Fixed padding | Bit 254 | 0.5 | 0.493 | 0.499 | 0.500 | 0 |
| Only the low-order part is redrawn | Representable points among `P + T` | 4.5 | 4.490 | 4.486 | 4.511 | 4.012 |

The same model wrote the format's code and these attacks, so they are no independent review.
