# Opening and closing cascades without the authority

## Problem

A spare cascade needed two key holders and 30 to 39 s, and breaking news arrives in 20 s. So all cascades for the peak stayed
open, at 11 TB a month for each relay and with a quiet day's senders divided among them.

## Who decides

| Option | Outcome |
|---|---|
| The entry group's ledger decides the set | Rejected on paper. It decides every 3.5 s at best, each decision costs a batch of cover, and a takeover needs a second protocol. |
| One deciding group with terms, and consensus between groups on a takeover | Rejected on paper. The timeout, the election and the activation do not fit in 10 s, and two groups cannot outvote each other. |
| Five BLS shares on one proposed set | Rejected on paper. Members see different loads, and cheaters in a half-dead cascade can keep five honest views apart for ever. Converging needs a leader or two echo rounds. |
| Five or more individual votes, combined by a deterministic function; two groups vote at all times | Chosen. One hop, no leader, no takeover. |

The last option gives up uniqueness. Privacy needs only that a cascade accepts while most sources draw it. A stale superset meets a
refusal, and a stale subset leads to a full cascade. So sets are merely ordered, and the invariant has its own rule: a cascade accepts
only while most groups hold a set with it. A review on paper added that rule. Without it, an observer that delays the set by 1 s
leaves 6% of the members informed at the activation. With it, all are informed at the first offer.

A closing cascade stays in the set until its epoch has ended. Removing it first would repeat the thin last batches of
`directory-views.md`.

Reports are pulled over TLS instead of signed and pushed. That makes them fresh without nonces or clocks, and an outsider's request
costs a copy. Their load is rounded to 2% of the rate, since anyone can read it.

The directory keeps its format: a reserve cascade is a standby one with a named value, so clients of 0.4 go on reading it.

## What the simulation found

Each item failed in `qmix-protocol/tests/open_set`. The last two failed only with 48 cascades.

| Failure | Cause | Change |
|---|---|---|
| 5,000 steady pages reopened a cascade after each shortening of the interval | Extrapolating over 6 s from a slope over 2 s triples the noise, and cheaters pick the highest honest vote. | Only a rise of over 25% in 2 s counts, and none for 10 s after a shortening. |
| A cascade left the set without closing when the directory changed | The initial set follows from the directory. | It is renewed at once. |
| In an even partition the set changed every 0.2 s | Half of the groups sufficed, and cheaters carried certificates across, so each side replaced the other's cascades. | A strict majority, except with up to four cascades, where two may be down. |
| At 400 tips/s, the interval stayed at 2 s after a peak | All load counted as cover, which the default interval would multiply by 3.2. | The loads at two intervals give the rate of tips. The default returns after about 7 minutes. |

Returning to the default whenever the worst case merely fits the capacity was rejected on paper: 590 to 1,170 steady pages would then
open cascades every five minutes.

One case is unchanged. If 200 pages open within 1 s while the tips rise from 0 to 400 a second in 5 s, the forecast opens a third
cascade, and the interval lengthens. The load is then 38% of two cascades. The scenario for 200 pages opens them over 10 s, after the tips.

The forecast overshoots. In the first run, a rise to 20,000 tips/s had all 48 cascades in the set after 8 s, at 8,000 tips/s. Refusals
count for at most one nominal rate per cascade, which only bounds the growth in one round.

## Idle cost

On a development network, the two batches that end an epoch cost a closed cascade's entry member 32 MB of QUIC datagrams, or 0.42 Mbit/s at
epochs of 10 minutes. Heartbeats take 15 to 23 kbit/s, and the bodies of its reports 15 kbit/s. With headers that is about the limit of
0.5 Mbit/s, so closed cascades have epochs of 30 minutes. A reseed then takes up to three days.

## Real relays

`docs/reserve.md` has the runs. Both runs of the whole `surge.toml` failed: with `tamper` at 400 tips/s the load generator lagged by 5 and 12 s, and
the host withheld 11 and 7 cores on average. The run with `stall` had no such wait, and passed. So the aftershock is shown only in the simulation. In
the second failed run, the backlog lasted until about 175 s, and the first cascade closed 120 s later.

The run with `stall` showed what the model could not. Its cheaters claim to be recovering, which requests batches, so the closed cascades mixed
cover every 3.5 s. Such batches now have a rate limit.

Four mutations of the rules each failed 3 to 12 of the simulated scenarios: one member's load counts, a minority of the groups acts, a cascade
accepts before it is advertised, and f members establish contact.

Between 21 machines, the whole `surge.toml` then passed, so the busy machine was the cause. `stand-in.md` has the larger runs.

## New pages

The model let a new page start with the current interval. A real one sent to each active cascade in its first two or three slots. Two million pages that open in two minutes would
thus have sent over 60,000 packets/s to two cascades. A new page now has one packet at a time, for a random cascade, until it knows the set. If that fails, it waits for 5, 20, 80
and then 120 s, because an overloaded gateway does not state the interval. The cost is that a page misses the batches of its first seconds.

## Traffic

The kernel counted each relay's IP bytes, in a network of three cascades without tips, at an MTU of 1,500. These are means over a group of the closed cascade.

| | Entry | Middle | Exit |
|---|---|---|---|
| Between epochs, kbit/s | 150 | 73 | 67 |
| The two batches that end an epoch, MB | 27 | 27 | 20 |
| In all, with epochs of 30 minutes, kbit/s | 270 | 190 | 160 |

The counter sees one header for several coalesced datagrams, so it is up to 7% low. An open cascade sends such a batch every 3.5 s, which is about 30 Mbit/s for the mean relay, or 10 TB in 30 days.
With 2 of 24 cascades open, the mean is 0.9 TB. The busiest relay of `docs/performance.md`, at 48 Mbit/s, would give 1.4 TB.

## Measurements at release 0.5

This runs the real state machines of 336 entry members, with delays of 50 to 300 ms, under each of five attacks by two members
of every group. Cascades and sources are fluid models: a cascade admits 942 tips/s, and takes 2 to 4.8 s to open.

```sh
cargo test -p qmix-protocol --test open_set -- --ignored --nocapture
```

| Case, with 48 cascades | Result over the five attacks |
|---|---|
| 400 to 20,000 tips/s in 20 s | 99.9% wait at most 4 s for a cascade |
| The same in 1 s | 9 to 11 s |
| The same in 20 s, beside 2 million open pages | None waits |
| A coordinator and the next reserve die | Replaced after 6.7 to 7.9 s |
| Both coordinators die while others are open | 8.9 to 9.6 s |
| Calm after the peak | Two cascades and the default interval after 16 to 18 minutes, without a reopening |

These are single runs with real relays and two cheaters in every group. [The journal](stand-in.md) has the last two in full.

| Scenario in `scenarios/` | Result |
|---|---|
| `reserve/failover.toml`: 84 relays on one machine, 40 tips/s | The replacement issued receipts 6 s after the kill, and every tip was saved. Its batches had 39 to 91 senders, where 70 are usual. |
| `reserve/surge.toml`: 21 machines, 8 to 400 tips/s in 20 s, twice | Every tip was saved, and the slowest took 18.9 s. The first batch after an opening had 173 senders or more, and the last five before a closing 27 or more, where 40 are usual. |
| `reserve/step.toml`: 12 cascades, 200 pages, 100 to 5,000 tips/s in 1 s | Every tip had a receipt within 13 s. |
| `scale/stand-in-quarter.toml`: the same rise in 20 s | Every tip of the rise was saved. Of those with healthy client machines, **0.5% took over 30 s**, all in a flooded cascade. |

A closed cascade's relay sends 0.16 to 0.27 Mbit/s. With 24 cascades and 10 tips/s, the mean relay sends 0.9 TB a month ([method](#traffic)).

This takes real relays through a rotation and the authority's operations:

```sh
cargo test -p qmix --test operators reserve -- --ignored
```
