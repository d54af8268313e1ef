# Publishing a batch before a quorum stores it

## Problem

An exit member signed a batch only once it had stored the output. With two faulty holders of the last layer, the certificate
thus waited until both non-holders had downloaded and synced the whole batch, although three honest members could serve it already.

## Options

The non-holders now sign on three attestations. But retirement, checkpoints, the erasure of seeds and draining need five signatures
that the output is stored, so there are two statements. The question was which of them is the new one.

| Option | Result |
|---|---|
| The batch certificate comes early, and a new statement proves storage | Not built. A checkpoint needs a new field, and those of 0.4 lack it. A member cannot tell such a checkpoint from one that a cheater has made of an early certificate. If it refuses both, an upgraded group whose members stopped at different batches may never agree again. |
| A new signing domain for the early statement | Not built. Every newsroom's program would have to change. |
| **The batch certificate stays, and the early statement is the same with a `ledger_digest` of zeros** | Built. Newsrooms never read that field, and no checkpoint can match it. No stored format changes. |

The publication is not logged, forwarded or repeated, since the batch certificate follows anyway. Two details came from attacking it:

- A cheater can send a publication as the batch certificate. Its signatures are valid, and a member that kept it would ignore the
  real one and never retire the batch. It now counts as a forgery.
- My first version stopped signing once it had the publication. Two cheaters could then complete it for one honest member, and leave the
  others a signature short.

A holder still signs only after its sync. That costs little, since the non-holders sign one delay later, and it keeps every published batch on an honest disk.

## What relied on a certificate

| User | Finding |
|---|---|
| Newsrooms, the reply reader, refill and verification | They verify each page against the certificate that it carries, and never compare two statements. |
| The bucket store | It already got certificates before outputs, whenever the five holders signed without a non-holder. It waits 5 s before it calls that a refill. It stores an output whatever the floors are. |
| A reader's hedge | It can start earlier, and then asks more members. No member serves a page later than before. |
| `cascade remove` | It counts `complete_batch`, which means pages on the disk. |
| "Drained" in `qmix status` | **It counted certificates in the stores.** It now also requires that those members have retired the batch. |

## Gain

The timed simulator at `--scale 250`, with the encrypted handoff and layer order 3: 3,000 tips/s for 30 s on 1,000 Mbit/s, 300 ms on every link, and
epochs of 20 s. Seconds from the receipt to the slowest tip, without and with the publication. Runs are deterministic.

| Faulty members of every group | `silent` | `stall` | `flood` and `stall` |
|---|---|---|---|
| 0, 1 | 25.2, 24.6 | 25.5, 24.8 | 29.4, 28.7 |
| 2, 3 | 24.5, 23.8 | 24.6, 23.8 | 28.5, 27.8 |
| 2, 5 | 25.3, 24.9 | 25.3, 25.0 | 29.0, 28.6 |
| 4, 6 | 24.9, 24.5 | 25.5, 25.0 | 29.2, 28.7 |
| 4, 5, the non-holders | 23.6, 23.8 | 24.3, 24.2 | 28.5, 28.3 |
| Mean | 24.7, 24.3 | 25.0, 24.6 | 28.9, 28.4 |

It costs each exit member one more BLS signature and verification per batch. The two non-holders no longer compute the bucket root.

## Tried and dropped

The holders could sign on three attestations too, before their own merge and sync. I expected that to help when one holder and one
non-holder are faulty, since the quorum then needs the last joiner. Under `flood` and `stall`, six pairs took 27.9 s on average and 28.6 s
at worst, with and without it.

## On real relays

21 relays at 30 tips/s delivered every tip with `tamper` in the entry, `withhold` in the middle and `equivocate` at the exit, by two holders each.
`newsroom fetch` of release 0.4 got a tip from a devnet whose exit had lost two holders.
