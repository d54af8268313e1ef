# The handoff before the certificate

## Problem

No packet may leave a group without a certificate, so the handoff started two link delays after the merge: one for the
attestations and one for the signatures. The links were idle meanwhile, and then carried 2.3 copies of the batch from each
last holder. At 3,000 tips/s the next group's download took 0.5 s after the certificate, twice per tip. `batch-path.md`
had dropped an early handoff when the rate was 1,010 tips/s and batches were a third of this size.

## Design

The last holders push the output encrypted at the merge, and send its key with the certificate.

| Choice | Built | Reason |
|---|---|---|
| A random key, or one derived from the last layer's secret, the batch and the output's digest | Derived | All holders must produce the same ciphertext without a message, also after a restart. The digest gives a recomputed output another key. Nothing new is stored. |
| Encrypt each shard, or the output before it is coded | The output | The transfer stays as it is: it decodes, and finds wrong shards, before the key arrives. Headers then show no hash of a plaintext. It costs a second hash of the batch on each side. |
| Try a key by decrypting, or by its hash | Its hash, as the ciphertext's first chunk | A cheater can send 1,500 keys a second. Each now costs one hash, and the first right key starts the job. |
| AES-CTR or AES-GCM | GCM | The certified digest authenticates the plaintext, so the tag adds nothing. But the crate has that cipher already. |
| Shares of the key that travel with the signatures | Not built | A review on paper had rejected them. They could save one more delay only where the download ends before the key arrives, which is not the case under a flood. |

The receiver needs no timer for a wrong ciphertext, which takes more than two cheaters: one of any three keys is right, so it
drops a ciphertext that three keys do not match, and requests it again.

## Gain

The timed simulator of release 0.4 with only this change, at `--scale 125`: 3,000 tips/s for 25 s on 1,000 Mbit/s, and 300 ms on every
link. Seconds from the receipt, median / slowest. Runs are deterministic.

| Faulty members of every group | `silent`, before | After | `stall`, before | After |
|---|---|---|---|---|
| 0, 1 | 21.3 / 23.9 | 20.4 / 22.8 | 21.9 / 26.0 | 20.8 / 24.6 |
| 1, 4 | 21.3 / 24.2 | 20.4 / 23.0 | 20.9 / 25.2 | 19.9 / 24.1 |
| 2, 3 | 24.2 / 27.0 | 23.3 / 25.9 | 24.2 / 29.4 | 23.1 / 27.9 |
| 3, 5 | 23.1 / 27.6 | 22.0 / 26.4 | 23.1 / 28.7 | 21.7 / 27.1 |
| 4, 6 | 21.3 / 24.1 | 20.8 / 23.5 | 21.6 / 25.8 | 20.7 / 24.2 |
| 5, 6 | 20.8 / 23.1 | 20.0 / 22.4 | 20.9 / 25.3 | 20.3 / 24.2 |
| Mean | 22.0 / 25.0 | 21.1 / 24.0 | 22.1 / 26.7 | 21.1 / 25.4 |

## Cost

Encrypting and hashing a packet takes a last holder 0.9 µs, and decrypting and hashing it takes a receiver 1.2 µs: medians of seven runs of 12,800
packets on one thread of a shared machine. That is 26 µs per tip for the whole cascade, or 0.3% of the relays' CPU time in release 0.4.
