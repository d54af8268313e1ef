# A load generator that survives an overload

## Problem

In the stand-in's second rehearsal, all 36 source machines were starved once the network refused load. So the last two phases said nothing
about the network. These are the means of those three-core machines, from their own samples:

| Period | Packets/s planned for each | Processors in use | Open files | Lag |
|---|---|---|---|---|
| No tips, 12 cascades open | 0 | 27% | 32% | under 10 ms |
| Peak | 139 | 46% | 25% | under 20 ms |
| With cover | 255 | 69% | 32% | about 20 ms |
| Past the network's limit | 360 to 415 | 77%, and the host took 17% | 76%, up to 100% | 1 to 11 s |

The offered load did not saturate them; the retries did. At 320 s the cascades lowered their limits from 13,500 to about 6,000 packets/s, and the
gateways then refused 40,000 to 73,000 requests per second, up to 2,000 for each machine. Only tips were bounded, by a count of tasks, and
pages' packets were not.

## Changes

| Change | Reason |
|---|---|
| A machine skips new tips and cover while it has 75% of its files open | A request holds 1 to 7 sockets, so a safe fixed count would also skip tips at the peak. |
| It skips after two consecutive lags of 1 s, in any queue of the process | The earlier signal was the lag of the loop that starts tips, which misses the newsrooms' threads and the computing pool. |
| From `overload_after_seconds` on, it skips at a lag of 0.25 s or 85% of its processors | The machine then stays below the limits at which its times are in doubt. Earlier, a skipped tip would fail the run, and machines at 88% had no lag. |
| The sources' threads have a lower priority | A late newsroom looks like a late network. A late source causes skipping. |
| Each phase counts offered, saved, refused and skipped packets, with the cover | Skipped pages were in no figure. A skipped tip still counts as not saved. |
| Removed again: a phase's `search_timeout_seconds` (59bc386f) | A refused source searches for about 20 s. The setting ended searches that had posted nothing, which understates the gateways' load and refuses tips that would have been saved late. The full run uses real sources throughout. |
| Rejected: cheaper TLS | In a local overload, curve operations were about a fifth of the clients' time, and no other function had over 4%. Skipping the handshake's signature would save under a tenth, and put a bypass into the product's verifier. |

On one machine, 275 packets/s met a limit of about 195. Without the setting, 96% of the tips were saved and the slowest took 25.0 s; with 3 s,
77% and 8.1 s (one run, consecutive phases). So the times of such a phase do not predict those of real sources.

In the third rehearsal the network refused nothing, so that run did not test the generator under retries. It offered 14,723 of 15,000 packets/s and
skipped the rest. It also skipped 0.08% of the rise's tips, which count as not saved.

The full run's last step planned 100,000 packets/s. The generator offered 70,749 and skipped 29,644, and the network saved 62,699. No machine had over
80% of its files open or lagged by over 1.8 s in that step, against 100% and 26 s in the second rehearsal. The machines differed between the runs.

## From a quarter to the full size

| What grows | Finding |
|---|---|
| Start | With 1,008 relays and 4,000 newsrooms, a relay machine starts its relays after 2 s, and a client machine needs 13 s of processor time and 230 MB. |
| The busiest source | It sends 1.15% of the tips from one machine, since the censor aims at an address. That machine has 1.4 times the others' tips among 36, and 2.8 times among 157. It was the first to starve, and needs more cores. |
| Newsrooms' sockets | 25 newsrooms of 48 cascades take at most 8,400, and 91 of 12 took at most 7,644. |
| Coordinators | By reading, each of their entry members exchanges reports with 336 members instead of 84, about 500 per second. No rehearsal shows that. |
| `merge` | The quarter takes 17 s and 0.95 GB on four cores. Five million generated tips of 1,000 machines took 49 s on a busy machine. |
| Traces | A fixed budget for the run would have followed every third batch, and left waits behind the others unexplained. A relay now gets at least 1 MiB. |
