# Priorities in the health check

## Problem

At the peak (`peak-on-seven-cascades.md`), 1% of the receipts took over 7.9 s and the slowest 29 s, while the cascades together had room for the load.
The tail began at 40 s, with the first refusals. The batch paths ranged from 10.7 to 18.1 s, and every cascade got the same load. From the code and that timeline:

| Cause | Cost | Change |
|---|---|---|
| The first refusal needed f+1 members, one after another | 6 round trips, 2 to 3.6 s | One member's refusal moves the source. Only stamps and pages need f+1. |
| Every try had the same chance, and the fourth waited | A geometric tail, up to 20 s | Retries have a higher priority, and the first five requests have no delay. |
| A gateway was on or off, and posts follow health checks by 1 s, or 4 s after a cheater | Posted packets overflowed a margin of 1 s of the lowered rate, and then waited 2 s per refusal | The margin is 1 s of the nominal rate, and the refused fraction rises with the bucket. |
| Nothing moved load before 27.5 s was predicted | The slowest cascade's tips had no time for a hedge | First requests are refused from 17 s on. |
| A starved entry member kept its seventh of the handshakes | 180 of its 601 µs per tip | It refuses first requests before the key exchange. |

The idea of a priority in each request, with a threshold at the server, is that of WeChat's overload control, DAGOR.

## Options, all on paper

| Option | Why it lost |
|---|---|
| A lower target for the controller | Once the limits' sum is below the load, tips are refused that would have been in time. |
| A second, softer rate for first requests | If those rates' sum is below the load, 70% of the sources retry, and the surplus goes to the slowest cascades. A fraction has no such edge. |
| Random refusals without a priority | The slowest of a million sources needs 20 tries at 50%. |
| An accepting answer that advises another cascade | The slow member still pays for the handshake, and the source for a status round. |
| Asking two cascades at once | A cheater answers first, and so gets the post. |
| Counting each accepted health check as a packet | Health checks are cheaper to flood than posts. |

## Result in a model

A throwaway event model had seven cascades, 20,000 tips/s, delays of 50 to 300 ms to the gateways, and two discarding gateways in four cascades. It had the lanes' buckets and
the sources' rules, and neither the balance nor processors. One run each:

| Limits | Rules | Receipt: 99% / 99.9% / last | Connections per tip | Refused posts per tip |
|---|---|---|---|---|
| Three cascades at 1,500, 2,000 and 2,500 | Before | 7.7 / 9.6 / 17.3 s | 1.88 | 0.007 |
| | With priorities and the margin | 6.2 / 6.8 / 7.2 s | 1.53 | 0 |
| All at 3,060, with a load of 36,000 for 50 s | Before | 33.0 / 35.5 / 38.2 s | 6.9 | 0.63 |
| | With priorities and the margin | 33.2 / 35.6 / 37.6 s | 7.2 | 0.55 |

So priorities do nothing for a network that lacks capacity. A source that finds no room makes 19 handshakes in 20 s, and cheating gateways then admit sources that the honest lanes must refuse.

`links/uneven-cascades.toml` asks the same of real relays, but has no valid run yet. In six tries with the old and the new build, on a machine with load averages
over 100, the load generator lagged by 4 to 21 s.

## A gateway's processor time

`perf record` of one entry group at 900 tips/s, on a busy machine without IFMA, showed no part of a connection that is worth replacing. The key exchange took 60 µs per tip, the
handshake's signature 16 and its hashes 15. The rest was spread over the kernel, the allocator and the HTTP stack, with no function of that stack above 5 µs. Batching key exchanges for the vector kernel could save
about 40 µs per connection, or 2% of an entry member's time, and was not built. Resumption would link a source's connections.

## Costs

- Cheaters now influence the choice of a cascade. A source draws one of them in 2 of 7 requests, so a cascade's share rises by at most 7/5, or falls to at least 5/7.
  `two_refusing_cheaters_per_group_change_a_cascades_share_by_at_most_two_fifths` measures both against a control.
- If all cascades predict over 17 s, as on the worst links near the full rate, up to 75% of the sources pay one refusal for nothing. No gateway knows the other cascades'
  times without reserve cascades. With those, such refusals count as load and open further cascades.
- A cheating gateway ignores the threshold, and its sources reach the honest lanes as hedges. So a cascade sheds at most 54% of its sources beside two cheaters.

## Not changed

The hedge after a discarding gateway stays at 3.2 s (`hedging.md`). Before the first refusals, the peak's slowest receipts took 6.3 to 7.3 s with it. Its epoch change at 150 s did not raise the 99th percentile.
