# A run on 1,000 machines, of which some fail

## Problem

`merge` needed every client's whole history. Without one, that machine's tips counted as refused and those for its mailboxes as lost,
and the run failed. A run that destroys a site loses a seventh of the clients on purpose.

## Unchecked tips

Each history's header now has the placement, so `merge` knows both machines of every tip.

| Option | Outcome |
|---|---|
| Ignore every tip of a machine with an incomplete history | Rejected: a truncated history still proves late, repeated and altered tips. |
| A tip is unchecked only if the failed machine has no record of it | Chosen. `max_unchecked_percent` is 0 by default, or a run without histories would pass. |
| Count a relay without a history as dead from the start | Rejected: beside two cheaters it would lift the deadline for the whole run. |
| Count it as dead from its last record | Rejected: that is the time of the last copy, which may be much earlier. |
| The operator passes the time with `--failure` | Chosen. It also covers a site that was cut off, whose histories are complete. |

If a declared machine holds a member that the scenario also chose as `"leader"` or `"random"`, that member counts twice while both faults last.

## Size and time

The ignored test in `tests/merge.rs` generates 5 million tips of 48 cascades for 504 relay and 496 client machines, with random latencies.

| Measure | Result |
|---|---|
| Client histories | 6.45 bytes per tip, 32 MB in all |
| Client machine 0, 1, 8, 32, 64, 128 and 495, which has the mailbox of that rank | 1,862, 826, 217, 91, 68, 56 and 46 KB |
| Header | 4.4 KB |
| `merge` without one site, development profile, load average near 100 | 35 s; 24.6% of the tips unchecked |

A real relay added 1.7 KB a minute at 9 batches a minute. Two relays for six minutes at 20 batches a minute would take about 50 KB.

## A client machine's CPU time

One client of 496 ran on one core for 60 s against real cascades, at its share of 417 tips/s per cascade, with 8 mailboxes. Single runs,
with IFMA, at load averages of 200 to 300. The other clients were absent, so its newsrooms downloaded only cover.

| Build | Cascades | CPU seconds |
|---|---|---|
| Four of its newsrooms have connections of their own | 1 | 0.68 |
| They share one set | 1 | 0.53 |
| The same | 3 | 1.27 |

Each set verified every batch certificate. Only the 512 busiest mailboxes now get their own, so an exit member of such a run has about
1,000 connections where real newsrooms would open 4,000.

A cascade adds 0.37 s, so 48 would take 30% of the core: 7.5 ms for each of 40 tips/s, newsrooms included and the tunnel excluded. The first
client machine also has source 0, with about 230 tips/s, and the first eight have the busiest bucket. They need more cores.
