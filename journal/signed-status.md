# One connection per packet

## Problem

A source must hear from f+1 entry members that the epoch is open, that the cascade works, and that there is no newer directory. It opened
a TLS connection to each: 3.8 per tip between machines, with the hedges. Connections are the entry group's largest cost.

## Design

The gateway puts its sources' nonces into a Merkle tree, and each member signs the root with its status. The rounds are part of `Member`, so both simulators
run them. A gateway starts at most one every 50 ms, and none without a nonce. So a loaded member makes 140 Ed25519 signatures per second and verifies about
40, whatever the rate of tips. A source verifies three, which its cache shares between the tips of a round.

| Question | Choice | What lost |
|---|---|---|
| How the nonce travels | A third ALPN name | A request after the handshake starts the round one round trip later. The TLS client random would keep the `ClientHello` unchanged, but rustls exposes it to neither side. |
| How the proof returns | In the delayed first flight | A second flight would let the source build its packet meanwhile. But it must not store the packet before the proof, so only about 15 ms could overlap, for one more IP packet. |
| Signatures | Ed25519, one per member | A BLS aggregate needs equal statuses, and a pairing at every source. |
| How many | f+1, as before | 2f+1 wait for the slowest honest member when two are silent. |
| Reuse by pages | None | Reuse for 8 s let cheaters hide an outage, and would need a rule for an epoch's end. A status costs a page no connection. |

This replaced the source's use of opening proofs and timestamps, and with them its clock. Relays still serve both, for other clients.

The gateway now chooses the honest member whose word the source gets, where the source used to draw it. The guarantee is the same, but an honest member
that lags is found by two gateways of seven, and no longer by one draw of 35.

## What failed

**Ending a round when 2f+1 had replied and f+1 agreed.** Two flooding members sign `Overloaded`, and reply fast. One honest member with a full lane then made
an honest gateway refuse its source. In the timed simulator, the tips that were not saved rose from 0.24 to 1.65%. Now a gateway that accepts waits until f+1 can no longer
accept, and sources ignore a signed `Overloaded`: 0.22%.

**Asking f members at once after a refusal.** It proves an overload in two rounds instead of three. But one full or slow gateway then costs its sources two more
connections, and a silent member among the two needed another timer.

## The open set

With reserve cascades, the status also has the member's open set, so a source checks no certificate. A first contact among all cascades is uniform among the open ones if it
accepts, so the source stays. It draws again if its contact came from a remembered set that has since grown.
