# A flood that moves between members refuses 4% of a load below the rate

**Found by** the simulator's search, as `worst-moving-flood.toml`. It is still open.

**Cause.** A flooder forks its own lane, which then [stays stopped](stopped-lanes.md) until the epoch ends, although the
member is honest again. The refusals fall in two periods:

- From 12 s on, two lanes are stopped and two flood. The other three may take 60% of the rate, and the load is 88%.
- From 25 s on, three lanes are stopped and two members are paused, which leaves 40%. A source that meets both paused
  members and one full lane gives up. The epoch ends only after the lanes have stalled for 6 s, and its last batch takes
  6 s more.

**Attempts.** Nobody can tell the two flooding lanes from the three honest ones, so all five must get the same limit.

| A lane's limit | Refused of 33,529 | Slowest tip | `worst-fixed-pair` |
|---|---|---|---|
| A fifth of the rate (kept) | 1,250 | 26.1 s | 26.3 s |
| Also its part of what two idle lanes leave | 500 | 26.8 s | 26.1 s |
| A third of the rate | 250 | 31.7 s | 33.2 s |

The second row still refuses tips, and lets five honest lanes admit 1.4 times the `admission_rate`, or more while idle lanes
return. The third breaks the deadline. A stopped lane that restarts within its epoch would fix it, but needs a decision
on which fork counts, and so a change to the ledger.

**Test.** `known_issue_flood_that_moves_between_three_pairs_causes_no_refusal`.
