# Testing that tips cannot be traced

## Problem

An attack that finds nothing proves little: it may be blind. Every check needed a control that shows it can see.

## The passive attack

| Option | Outcome |
|---|---|
| One run for each coalition | 119 runs of about a minute. Not built. |
| Give each coalition its members' own traffic | Needs a view per member, and a pair outside the mixing plan sees little, which flatters the product. Not built. |
| One run; every coalition gets the plaintext of all batch transfers, and only the keys differ | Chosen. It is a stronger adversary and less code. Each packet is peeled once, and a coalition may read the result only for layers whose keys are on its disks. |

Chance is not 1 in the batch size. The adversary knows the batch and which outputs are tips, so one strategy links
one tip per batch. The reported score is the best of six strategies, so chance is that same maximum under shuffled
truth: 3.7 for 2 batches, against 2.0 for one strategy. Comparing the maximum with 2.0 would have shown a leak that
is not there.

The search for stored times first counted 7 in a clean run: one random 64-bit word of a packet fell in the run's
range of nanoseconds, on all 7 exit members. Equal nanosecond values now count once.

## Controls

The product has no switch that removes a defence, and patching the source costs a build for each control. The
committed controls are variants built from public pieces. Two run on the unchanged members: three attesters, and
cover whose plaintext is known. As a one-time check of the tests themselves, defences were removed from the source:

| Removed | Result |
|---|---|
| The filter's lookup in earlier batches | The later-batch, restart and rollback tests fail; the same-batch and next-epoch tests pass, as they should |
| The check that a step's input is trusted | The unattested-input test fails |
| Erasure of old seeds | `trace` fails: 63 keys, 200 of 200 packets opened, 21 files with seeds |
| The sort | No result: the bucket store needs sorted entries, so nothing was delivered. The strategies are checked on synthetic layers only. |

## Leaks found

| Leak | Found by | Fix |
|---|---|---|
| The relays' memory opened a closed epoch | Search of the processes | See below |
| The buffer pool kept peeled packets in input order, which is the permutation | Reading | Working buffers are overwritten |
| A member's generator kept one key for life, so memory gave every past contribution and cover seed | Reading | A new key after each poll that used it |
| The client stayed silent if its directory lacked the recipient. A mirror that served old versions learned when the recipient was listed. | Reading | An unknown mailbox causes the same requests, with a cover packet. A typing error now costs one packet. |
| A new bucket opened once the exit group knew it, possibly before the entry group sent cover there | Reading | Every group's certificate must name the version |
| The inbox stored the second of arrival, which names the batch | Reading | It stores the hour |

### Memory

Every secret type already erased itself on drop, and I expected a few stray copies. What the memory of all 21
members gave after the epoch had closed, with each change added to the previous ones:

| Change | Keys | Seeds | Contributions |
|---|---|---|---|
| None | 24 | 36 | All, for 63 layers |
| An allocator that erases on free | 0 | 36 | None in that run |
| Secrets are boxed, and stacks are overwritten after use | 0 | 0 | None in most runs; all for 2 to 11 layers in three |
| 32 KB of empty frames after a message with secrets | 0 | 0 | 0 in 5 runs; 62 single ones with the padding off |

The seeds sat in vacated slots of live `BTreeMap` nodes and on the member's stack. The last contributions sat in the
receive buffer of rustls, which decrypts in place and lasts as long as the connection. Only the long recovery
message reached far enough into it, which made the failure intermittent. One member of each group now starts late in
every run, so that this message is always sent. The padding depends on how rustls manages that buffer; the search
is the regression test. Encrypting contributions to one-time keys would not depend on it, but changes the protocol.

The allocator's cost is not well measured. Relay CPU per tip at 700 tips/s, alternating, on a machine under heavy
other load, in milliseconds:

| Underlying allocator | Without erasure | With erasure |
|---|---|---|
| glibc | 9.3, 10.0, 9.4 | 10.3, 10.0, 9.3 |
| jemalloc | 12.6, 8.6, 11.7 | 11.5, 9.8, 8.1 |

Erasing only small allocations would spare the bulk data, but needs `unsafe` code of our own.

## Left open

- One gateway's proof admits a closed epoch, so keys stolen from every group stay useful until the cascade is
  replaced. Asking f+1 members would end that, at three connections for each packet instead of one. The theft is
  already beyond f faults.
- The generator takes no new entropy while a relay runs, so its stolen state predicts that member's later
  contributions. Such a thief also has the identity key, which gives the seeds anyway.
