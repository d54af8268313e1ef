# A flood that moves between members

## Problem

In `worst-moving-flood.toml`, at 88% of the rate, only 89.5% of the tips got a receipt, and the test's floor had been lowered to 85%. The first refusal came 1.4 s after the flood
moved. A former flooder's lane has blocks that its gateway did not cut, so it stays stopped until the epoch ends. Two such lanes and two flooding ones leave three, which admit 60% of the rate.

## Options

| Option | Outcome |
|---|---|
| Restart the lane through the ledger | Rejected on paper. It needs a report, a decision and a closing batch, 8 to 12 s, which is as slow as an early end of the epoch. |
| The gateway adopts the blocks that its peers have signed | Rejected on paper. It fails after a fork, which a cheater can cause. |
| Spare lanes | Rejected on paper. A cheater floods in its last one, and unlimited ones make reports unbounded. |
| Give the rate of idle lanes to the others | Rejected on paper. Cheaters that alternate between idle and full reach 1.56 times the rate instead of 1.4. |
| **Close the lane for the epoch, and give its rate to the others** | Chosen. No record or ledger changes. |

A gateway closes its lane when it sees a valid certificate of a block that it did not cut. It does not do so on a timeout, which a partition could cause. The members repeat the closure in their
heartbeats once its owner or f+1 members have stated it, and then sign nothing in that lane. They allow the others 7/(7-s) times their rate for s closed lanes, of which at most f count. A gateway takes that rate
only once a quorum states the closure, so two cheaters can neither close an honest lane nor make an honest gateway outrun its signers. The lab's flooder claims to have closed all honest lanes, and hides the closure of its own.

A closed lane also asks for an early end of the epoch, from the allowance that its owner already has as a recovering member.

## Gain

One run each, with 179 to 447 simulated sources. Other changes had raised the first column since the problem was found.

| `--scale` | Saved without closing | With it |
|---|---|---|
| 125 | 95.6% | 99.4% |
| 100 | 97.1% | 96.0% |
| 50 | 97.1% | 98.9% |

With the same day's changes to hedging and admission, the three scales save 97.8, 98.7 and 98.4%.

The floor is 90% again. **The aim of 99.9% is missed**, and one scale got worse. Three lanes still admit only 84% of the rate. At the scenario's end three lanes are closed and two members paused, so sources
whose packets missed an epoch's end wait for the next one until their 30 s have passed.
