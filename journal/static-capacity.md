# Capacity from signed bandwidths

This replaces `link-measurement.md` and the declared capacity of `admission-control.md`.

## Problem

Each relay probed its uplink at start and declared a capacity, and a cascade took the fifth highest of seven. Three runs showed faults:

- A member that was cut off during its probe read low and sent at that rate. When two others crashed, tips took 41 s.
- Two cheaters with high declarations hid two honest members on 200 Mbit/s: 32.5 s.
- In the run with 1,008 relays, the probe throttled a relay on 184 of 189 machines.

## Options

| Option | Outcome |
|---|---|
| Repair the probe, and take the lowest declaration | Rejected on paper. One cheater could then close the cascade. |
| The descriptor states the bandwidth, and the authority derives the rate from the slowest member | Chosen. A cheater can state a low value only where the authority sees it. |
| Store the bandwidths in a directory format 4 | Rejected. Format 3 ignores unknown named values, so newsrooms of 0.2 keep reading. |
| `relay check` measures against the relay's peers | Rejected. A new relay has none, and their budgets forbid padding. It uses a TCP echo server, which measures both directions at once. |

A descriptor of 0.2 states nothing. In a new cascade it counts as the minimum. An existing cascade keeps its rate until its last
descriptor is updated, because the first update would otherwise cut the rate from 2,500 to 360.

## The margin

Single runs of the timed simulator with packet format 2, 300 ms on every link, twice the rate offered for 30 s, and two faulty members
in every group. Each cell is the slowest tip from its receipt. The rows with a reserve have epochs of 20 s.

| Rule | Mbit/s | Rate | `flood` and `stall` | `stall` | `silent` 2 and 6 |
|---|---|---|---|---|---|
| 85% of the link | 100 | 273 | 39.3 s | 31.4 s even at 50 tips/s | 36.4 s |
| | 200 | 546 | 28.9 s | 30.2 s | 27.7 s |
| | 400 | 1,162 | 24.6 s | | 22.8 s |
| | 1,000 | 3,620 | 29.2 s | 27.8 s | 23.3 s |
| 90% after a reserve of 2.5 times the quiet cover (chosen) | 150 | 186 | 30.2 s | 30.8 s | 29.3 s |
| | 200 | 364 | 27.7 s | 28.8 s | 26.5 s |
| A rate set by hand | 200 | 250 | 28.8 s | 29.0 s | 28.0 s |

So the minimum is 200 Mbit/s. I had guessed 100 from the ratio of the two formats' batches. Below 364, a lower rate gains nothing: batches then wait
their full 5 s. The chosen rule gives 3,540 on 1,000 Mbit/s, just under the row that was run. Without a link limit the simulator saved all of 10,000 tips/s
under `silent`, for 15 s on 32 cores.

The derived rate ignores the processor, which only `relay check` compares with the stated bandwidth, and the sources' connections.
The longer batch wait near saturation is deleted: it needed the declared capacity, and the derivation now counts the cover at the shortest interval.

# A refusal must help

## Problem

The window was a hard limit on the backlog, cover included. In the simulator (format 1, single runs, `--scale 175`) it had two faults:

- It admitted a burst after each delivery, and the bursts recurred with a period of about 35 s.
- A late batch of mostly cover closed the cascade, although refusals cannot remove cover.

## Options

I chose the rule with a fluid model of one queue, which reproduced the oscillation, and then ran it in the simulator. The window now counts only tips, never
falls below six batches' cover, and sets a rate that falls linearly with the backlog. The probe batch that reopened a closed cascade is deleted.

| Case | Hard window | Rate that follows the backlog (gain 4, target 23 s) |
|---|---|---|
| 400 Mbit/s stated as 10,000, `silent` 3 and 5: mean and range of the second half's 10 s periods | 852 tips/s; 262 to 1,400 | 1,136; 945 to 1,312 |
| The same, `stall` | 1,350; 648 to 1,820 | 1,391; 1,208 to 1,575 |
| The same, no fault | 1,606; 1,260 to 1,925 | 1,530; 1,365 to 1,698 |
| 100 tips/s on 110 Mbit/s, `silent` | 26% saved, 32.9 s | 100% saved, 36.4 s |
| 100 tips/s on 50 Mbit/s, where the cover alone is too much | 17% saved, 58.9 s | 57% saved, 94.6 s; closed from 120 s |

A target of 23 s gave 30.0 s under `flood`, and 32.7 s with 300 ms on every link, so it is 22 s. With format 2, under `silent` 2 and 6, from 80 s on:

| Gain; growth exponent; time constant | Range, tips/s | Slowest |
|---|---|---|
| 4; 0.5; 16 s | 1,840 to 2,720 | 26.3 s |
| 2; 0.5; 16 s | 1,760 to 2,760 | 26.8 s |
| 2; 0.25; 24 s | 1,920 to 2,440 | 24.5 s |
| 3; 0.25; 24 s (chosen) | 2,000 to 2,420 | 24.5 s |

The lower exponent costs a slower return to a high rate. Under `flood` the rate still swings twice while the first backlog drains, and settles at 130 s.

## What no rule achieved

With a false bandwidth and twice the capacity, the tips of the first 40 s take up to 47 s, or 70 s under `flood`. A batch is late only after 24 s, and
an earlier signal would also refuse a ramp. The old test of that case passed because the simulator replaced the false value by the true one.
