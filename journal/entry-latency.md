# Latency and cost at the entry

## Problem

Mixing under faults leaves about 10 s of the 30. Counting the waits from a receipt to its decision showed three that
privacy does not need.

## Waits

Measured with `entry/tests/latency.rs`, where a regular wait is 3 s and agreement takes 0.5 s. Each row has its own test.

| Wait | Before | After | Change |
|---|---|---|---|
| A gateway makes one member report early, and hides the next certificate from those that did not sign its receipt | 5.9 s | 2.9 s | A member that has reported without a quorum forwards later certificates |
| A new epoch's first packet, while an empty last batch takes 2 s longer to decide | 6.0 s | 3.4 s | Its wait starts at the last report |
| An epoch's last batch | 6.1 s | 5.5 s | The 0.55 s before the next epoch is advertised count toward the wait |

Rejected on paper:

- Reporting at once for a certificate that the previous batch left out. A gateway could then put a victim into a short batch.
- Hiding the last batch's remaining 2.25 s inside its wait. On fast links that batch would have half the senders.

## Cost

| Change | Measurement | Outcome |
|---|---|---|
| Blocks every 350, 500 or 700 ms; one group of 7 at 420 tips/s, three runs each | 7.47 to 7.69, 7.02 to 7.09 and 6.70 to 6.75 ms of relay CPU per tip; median receipts of 1.15, 1.24 and 1.33 s | A block costs each member 5 ms, so lanes take a tenth of a core. Latency is scarcer. |
| One interval of 400 ms in place of three, at 3,500 tips/s | 3.13 to 3.91 against 3.33 to 3.60 ms, on a busy machine | No measurable gain. Kept, since it deletes three constants. |
| `hash_packet` with its buffer on the stack | 2.10 µs before and after | Not kept |
| The same with a cached context key | 1.96 µs | Not kept: 0.05% of a member's time per packet |
| The same without a buffer | 6.9 µs | Not kept: BLAKE3 then hashes the four chunks in sequence |
| Verifying blocks in a job | At 10,000 tips/s in a group of 4, the state machine's thread takes 10% of a core, a sixth of that for hashing | Not built. Receipts would queue behind the job that builds cover. |

Most messages of a block are not the lane's 24, but the watermarks of its two log writes at each member, up to 84.
