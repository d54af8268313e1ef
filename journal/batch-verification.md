# Verifying a block's signatures

## Problem

Every entry member verifies every packet, and then converts its key. With the libraries that took 36 µs per packet, as much as five of its fifteen layers with IFMA. The entry was the
slowest stage of most cascades between machines. [Format 2](packet-format-2-cryptography.md#verification) had left this to a library, because all members must agree on the predicate.

## Choice

The X25519 kernel now checks blocks of 8 or more packets. Each lane takes its own random combination of its signatures' equations, so no sum crosses lanes. A table of odd multiples is
a comb whose teeth are adjacent, so the tables, lookups and additions are those of the layers. µs per packet, as the best of 60 on one core of a shared Sapphire Rapids:

| Packets | Libraries | IFMA | AVX2 |
|---|---|---|---|
| 16 | 30.2 + 6.5 | 11.8 + 2.0 | 20.3 + 3.0 |
| 64 | 29.1 + 6.4 | 9.1 + 1.0 | 16.6 + 2.0 |
| 200 | 29.8 + 6.4 | 7.1 + 0.8 | 15.0 + 2.0 |

The second figure is the conversion. Neither includes the hashes of the body. A gateway still checks each single packet with the library.

**The cost is a second implementation of the predicate.** A packet on which the two disagreed would stall an honest lane. Tests compare all backends on keys and commitments with torsion, on
every encoding of small order or with a y from p upward, on an unreduced s, on errors that cancel between two signatures, and on a changed bit of each field at each index.
The same model wrote the code and those tests. `QMIX_X25519=library` selects the libraries for this too.

Not built: converting a key without its square root, which a verified key does not need. It would save under 1 µs, and backends would differ on keys that are not on the curve.
