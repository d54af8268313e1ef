# Which cascades a newsroom polls

## Problem

A newsroom kept three connections and long polls at every listed cascade, probed all seven members of an idle one every 10 s,
and spaced its acknowledgements by the number of listed cascades. With 2 of 48 cascades open, that is 328 connections instead
of 6, and 4,000 newsrooms send every exit member of an idle cascade 400 probes a second (arithmetic).

## Options, compared on paper

| Option | Outcome |
|---|---|
| Follow only the cascades of the newest open set | Rejected. A newsroom that skips a set misses a brief opening, two sets can share a sequence, and a cascade leaves the set before its last tips arrive. |
| Certify each closed cascade's last batch in the set | Rejected. A cascade that dies has no last batch, and the entry groups would have to learn it from the exits. |
| Only check the closed cascades in turn | Rejected. At a constant total rate, an opening is found minutes late. |
| Chosen: the set says when to look, and a slow check finds the rest | No statement about the set can lose a tip, because cursors never skip a batch and exits keep what is not acknowledged. |

A reserve cascade is polled while the set has it, and for 60 s after its entry in the set has changed or it has had a batch. One whose
exit group is unreachable then stays polled. Otherwise it is dormant: its seven members are asked for their certificate once in
30 s times the number of reserve cascades, and at most every 10 minutes on average. So a newsroom opens at most 14 connections a minute
for all closed cascades, and 4,000 newsrooms open at most 7 a second at one reserve relay (arithmetic).

The set comes from long polls at f+1 members of every polled cascade. Asking only two cascades would stall if both lost their entry
groups.

## What remains

- Every start asks each listed cascade once, so each run of `fetch` does. Skipping that needs a proof that a cascade has no new batch.
- If an honest relay's set omits an opening, the tips arrive with the next check, up to 36 minutes later with 48 cascades.
- The tests use a mock exit group and a paused clock. The simulator has no newsroom client, so no mutation covers this.

## With 48 open cascades

Counting the requests for the stand-in showed three costs. The figures are arithmetic, for 4,000 newsrooms.

| Cost | Change |
|---|---|
| Long polls at every open cascade brought each newsroom 144 certificates for each change of the set. They differ in their votes, so it verified most. | Only the two coordinators get long polls. The others together get three queries in 5 s, which covers the loss of both. |
| The check for outages took 12,800 connections a second, and 38,000 with two dead members in each group. | Of the reserve cascades, only coordinators are checked. They replace any other that fails. |
| All newsrooms connected to an opened cascade at once. | Each waits for up to 6 s. |

A newsroom also kept the set of a removed cascade, and then ignored the relays' new sets, which start again at sequence 0. It now drops that set.
