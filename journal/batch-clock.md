# One batch clock

Tried in 08b4faa and reverted in babe75a. The notes of the original runs were lost, so this entry is written from the
two commits, and both reasons for the revert were reproduced.

## Problem

A batch stops collecting packets by two routes. A member reports the open batch after the minimum interval. While that
batch is in its agreement, the member freezes the next one, but only if it is full and after 4/3 of the interval. Three
epoch stages correct both routes. These rules decide who shares a batch, so they should be easy to audit.

## Options

| Option | Outcome |
|---|---|
| One clock freezes every batch on one interval, full or not, and a report only signs the oldest frozen batch. It runs one batch ahead of the agreement. | A stall in an epoch's last batch makes a larger batch than before. |
| The same, but two batches ahead once the epoch's last batch is known (08b4faa) | A member freezes a batch that has two undecided ones before it. A freeze counts as a report in the promise of the next batch, which does not allow that. |
| Keep both routes | Chosen |

The one clock was no shorter either: it added 129 lines and removed 108. It still needed the epoch stages, and special
cases for the last batch, which has no successor that could take later blocks.

## Reproduction

| Variant of 08b4faa | Check | Result |
|---|---|---|
| Unchanged | `cargo test -p qmix-protocol --lib entry` | All 56 tests pass |
| Unchanged | `qmix-lab simulate --seeds 13` | "member 0 froze batch 7 with two undecided batches before it" |
| `max_cut_batch = open.number.next()` | The same 56 tests | `stalled_agreement_at_any_stage_of_an_epoch_makes_no_large_batch` fails: a batch holds 3.7 s of packets |

The privacy tests and the simulator's search were not repeated on either variant.
