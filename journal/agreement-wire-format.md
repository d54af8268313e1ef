# Agreement: sending values by digest

## Problem

A value is 2f+1 reports, about 30 KB with n = 7 (estimated from the certificate sizes). Taken literally, the rules put
it in INPUT, PROPOSE, DECIDE and each view change: at least 2 copies per link and batch, 3 from the leader, and several
more per view change. An idle member has a budget of 30 Mbit/s, most of which cover needs.

## Options

| Option | Copies per link and batch | Cost |
|---|---|---|
| Full values everywhere | 2 or more | Simplest |
| Digests, and a fetch on a miss | About 0 | A cheating reporter withholds its report, an honest leader's proposal needs a round trip, and the 2Δ timeout suspends that leader |
| Digests of single reports, each forwarded once | Up to 7 reports | Per-link state for each report, and a bound on equivocated reports |
| Digests, with the value sent ahead unless the peer is known to hold it | About 1 | One set of digests per peer |

Only the last was built; the others were rejected on paper. It adds no delay, since the value precedes its first use on
a FIFO link. The test `decides_in_view_zero_and_sends_one_value_per_link` holds it under 1.5 copies.

## Details that the first sketch got wrong

- A cap on values per sender could drop the value of a decision for good. `Decide` now carries its value inline when
  needed, and each `Value` names its view, so that values for later views are dropped before they count.
- A view change signs only the view of its lock, not the digest. One value per view can be locked, and this removes the
  tie between two claims for one view. A certificate then needs only the highest lock's votes.
- Proposals are not signed. Links are authenticated, and nobody forwards a proposal.

## Resynchronization

One mechanism covers reconnection, restart, checkpoints, a missing coin and messages from the future: whoever drops
something sends `Status`, and the peer replays. The rate limit defers a replay and never drops it; dropping would stall
an idle group, where no later message triggers another request.
