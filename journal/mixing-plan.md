# Who computes which layer

## Problem

If all 5 holders compute every layer, a group makes 105 peels and 20 copies per packet. At 21,500
packets/s that is about 310 MB/s from each entry member, more than the test machines can send.

## Options

- Five holders computing: no coordination, since f+1 honest holders always attest.
- Three workers with two on standby. Members must agree on the workers, and a wrong choice must not
  stop a batch.
- Putting the plan in the decision. Rejected on paper: later groups mix before they decide, and the
  batches in flight when a member dies would keep a dead worker.
- A header and body split. Rejected on paper: a body hash per layer adds about 1 KB per group to a
  3 KB packet, and changes the replay argument.

## Choice

The plan is a function of the members that f+1 heartbeats name, and liveness comes from a separate
on-demand mode, so nothing has to be agreed. Dynamic programming on the given layer order already
finds 6 copies for a healthy group, so the order stayed.

Sorting and hashing happen only where a member joins (5 times per batch instead of 21), because the
sorted result of a run does not depend on the intermediate orders.

Attestations are unsigned and echoed. The echo means that f+1 honest members trusting a step makes
all trust it, so a worker that attests selectively is either harmless or named by f+1 members.

## Departures from the first design

- An undersized output is held, not merged into the next output. Across an epoch change the merged
  packets would be undecryptable downstream, and would be dropped there without a trace.
- Batch certificates are not chained. A member signs batch b only while holding the certificate of
  b-1, and each certificate commits to its own hash list and ledger, which gives a one-peer snapshot.
- A member signs acceptance b only while holding the acceptance certificate of b-1. With "in batch
  order" alone, faulty members could complete the certificate of b and withhold that of b-1, while
  the sender has already deleted b-1.
