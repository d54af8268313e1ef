# Tests that had been loosened

A model tester of the known bugs compared the tests of 0.3 with their earlier versions. Each row says what it found and
what the test requires now.

| Test | Loosened to | Now |
|---|---|---|
| The lab's checker | Every tip without a receipt counted as refused, and could arrive. | A posted tip is pending. A refused one fails the run if it arrives: `pending_tip_may_arrive_once_and_refused_tip_never`. |
| `tamper` | The altered packet was signed again, so no lane stopped. | The original attack; see [stopped lanes](stopped-lanes.md). |
| The simulator's invalid copies | One source's packets, at faulty gateways only | Every source's packets at every gateway. Honest gateways apply the relay's check. Faulty ones skip it for the first source, and in every fourth seed for all: an early stop of their lanes in every seed would take time from their other attacks. |
| The three worst simulated attacks | No test ran them. | `cargo test` requires their deadline; see [the bound](delivery-bound-under-two-faults.md). |
| Overload with a false bandwidth | Tips of the first 50 s may be late. | The original requirement is back beside it, and fails: `known_issue_overload_of_links_with_a_false_bandwidth_makes_no_saved_tip_late`. |
| Overload with the true bandwidth | 90% of the product's own formula, so no lower rate could fail it | 90% of the constant 503. The original 1,197 tips/s cannot return: the rate was lowered to keep the 30 s bound. |
| Parity on a clean link | Under 5% of 18 MB | Under 5% of the first 6 MB, and under 0.1% after the fourth, which are both earlier limits. Measured: 4% and 0.001%. |
| Parity at 1.5% loss | Under 35% | Under 20%, the earlier limit. Measured: 7.2%. |

Not restored: the unit test of a new connection's parity still averages over 7 MB instead of 2.5. The first 2.8 MB get 8%
on purpose, since their loss is not measured yet. Parity behind a short router queue has no test. It costs bandwidth, and
no promise limits it.

The exemption from the deadline for a batch about which more than f members lied in turn stays. A false attestation
outlasts its fault, so those members are faulty at once.

## Tests that fail under starvation

A note on 0.3 says that four tests fail under extreme starvation, and no record names them. An attempt to find them ran the
tests of the relay, the clients and the commands, about 500, on a machine that was busy with builds:

| Conditions | Result |
|---|---|
| 8 threads at a lower priority, at load averages of 40 to 136 on 32 cores | All pass. |
| 32 threads on 2 shared cores, without the tests that run a network of operators | All pass. |
| The same, with 100 ms added to every fsync | 25 tests of the bucket store had failed when the run was stopped, before it printed the reasons. All others that ran pass. |
| 24 tests of the store, with that delay and 16 threads on 4 cores | All pass, many after over 60 s. |

The store's tests wait at most 90 s for a step, so those failures are probably timeouts. That was not confirmed, and no
race was found.
