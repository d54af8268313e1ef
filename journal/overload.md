# Keeping the throughput at twice the capacity

## Problem

One-core relays between machines collapsed at 440 tips/s (`worldwide.md`), and slow links gave 51 s under the
default cap. The queueing model of `admission-control.md` showed neither. `cores_per_group` reproduces the
collapse on one machine. Traces of each batch then showed four causes:

1. Refusals took about two thirds of an entry core: three TLS handshakes per refused tip.
2. The first evidence came after 25 s, and the floor of 62,500 packets was a minute of work.
3. Honest members with a queue were left out of the plan. Five members carry far less than seven, and a new
   plan repeats work.
4. Batches stayed small, so up to half of the capacity went to cover.

## Steps

Single runs of 120 s with default parameters, on a machine with other work and stolen CPU time. Rows are
cumulative. Each cell has the tips/s that arrived in the second half, and the slowest tip from its receipt.

| Change | 3 cores per group, 2,400 offered | 200 Mbit/s, 2,200 offered |
|---|---|---|
| None | 786, 87 s | |
| Refusal by TLS alert; blame only while idle; a limit of 12 s at the entry's peak rate (timed together) | 1,060, 48 s | |
| At most two layer jobs, one on one core | 989, 42 s | |
| A limit of 8 s of the member's own computing | 1,711, 33 s | 773, 51 s |
| The limit only while f+1 members compute or download 80% of the time | | 585, 46 s |
| Saturation from download queues; blame at a quarter speed for the whole group; large batches held | | 1,389, 29 s |

Later steps, at 200 Mbit/s:

| Change | Offered | Before | After |
|---|---|---|---|
| The limit outlasts the queue | 3,000, then 2,800 | 1,189, 35 s | 1,213, 31 s |
| A worker's allowance is at least four downloads | 1,250 | 78% saved | 89% |
| Large batches from a latency of 15 s; no redundant requests on slow links (timed together) | 1,250 | 89% saved | 100% |

At 400 Mbit/s the cascade now delivered 3,755 tips/s of 4,600. I had estimated its capacity at 1,500.

## Wrong guesses

- The peak rate overestimates the capacity by a factor of two, because the entry mixes faster while it refuses.
- "A download is under way" would hold nearly always on long links, at any load. Three at once is a queue.
- Slowing the blame clock whenever a member computes gave flooders longer stalls, so it now needs saturation.
- The third largest delay does not tell slow links from cheaters: it was about 0.5 s in both.
- `flood.toml` saved 98% and 93% on two intermediate commits. After a stall the exit's drain rate was below the
  load. With the entry's peak rate as further evidence it saved 100% twice.
- That evidence let the latency of `overload.toml` creep to 33 s. Shrinking the limit with the square of the
  latency emptied the model's pipeline, and the next burst took 42 s. The first power does not.

## After the independent check

`overload.toml` failed at 9eb1f1b (33.3 s) and passed once, at cbff8cf (1,816 tips/s, 28.2 s). The check then showed that
false manifests feign saturation, and that slack on the exit's limit hid a failure of the model. Each row is one run:

| A download counts toward a queue if | Saved | Slowest | Attack |
|---|---|---|---|
| It is trusted, and its source is sending | 35% | 51 s | Fails |
| It is trusted | 36% | 63 s | Fails |
| It has a manifest; the old one must be trusted | 44% | 34 s | Works briefly |
| The same, timed from the trust | 44% | 45 s | Fails |
| The same, timed per source that owes data (chosen; machine oversubscribed) | 45% | 33 s | |
| And thresholds of 5 s and 2 s (oversubscribed; then not) | 52%; 41% | 33 s; 34 s | Fails |
| Any download for admission, a trusted one for blame (aa834f1; reverted) | 47% | 33 s | Can limit admission |

Steps stream ahead of their attestations, so most downloads are never trusted while they last. `flood.toml` failed with
the lower thresholds (87% saved) and without them (90%).

## Meeting the bound

On a quiet machine the links carry 1,750 tips/s, not 1,500, so `overload.toml` now offers 3,500 and requires 1,575.
Each row is one run of that file, and rows are cumulative. 777c173 failed the old file with 30.2 s.

| Change | Throughput | Slowest tip, from its receipt |
|---|---|---|
| Saturation is any set of slow transfers that no f members explain; a limit of 14 s of work from then on | 1,553 | 30.8 s |
| A limit on the packets in the entry, 11 s at a smoothed rate, replaces both limits on work | 1,636 | 30.4 s |
| Subscriptions are spread again when their sources change (f2d661b) | 1,593 | 26.3 s |
| 12.5 s | 1,475 | 26.4 s |
| Admissions are paced at 110% of the capacity | 1,653 | 25.7 s |

- Deliveries come in batches of 4,500 tips, so each throughput is uncertain by about 5%.
- The new signal needs no trusted digest, so it comes after 6.5 s instead of 12. Cheaters cannot feign it with manifests
  or forwarded batches, because each of those transfers has a cheater at one end.
- My guess that admission alone caused the first 30 s was wrong. The first four handoffs were subscribed while only one
  source was known, so one member sent 3.5 of their 7 copies.
- Pacing has a cost. In the queueing model, after a minute at a quarter of the capacity, it refuses 37% and then 8% of a
  load of 90% in the next two periods of 10 s. Without it the model refuses 2% and 0%.
- Rejected on paper: comparing a relay's average and peak sending rates. Socket buffers would inflate the peak on a real network.

With epochs of 30 s, the 2.8 s in which an epoch closes made batches of up to 13,000 packets:

| Change | Slowest tip |
|---|---|
| None | 34.8 s |
| At most 5 s of work outside batches; the last batch does not wait for 4,000 packets (timed together) | 30.0 s |
| Health checks fail while the epoch closes | 25.5 s |

## Not tried

Serving clients on threads of lower priority. A gateway's share of a saturated core is already near its need,
and handshakes would wait behind every burst of mixing.

Still open: with seven relays on three cores and compilers beside them, 3,600 tips/s gave 43.5 s, and admission alternated
between bursts and gaps. That run has no trace, and 777c173 was not run beside it, so a regression is not ruled out.
