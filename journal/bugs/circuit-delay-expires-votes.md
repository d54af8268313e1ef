# Slow circuits expired a page's votes, and the page overloaded Tor

**Found by** a model tester of the clients. Through a private Tor network with round trips of 1 s and four active cascades,
a page saved under one packet a second, kept up to 286 open files, and still had its tip queued after 40 s.

**Cause.** A [vote](one-gateway-decides-health-check.md) lasts 8 s, which were counted from the start of its health check. A
circuit and its handshakes took most of that, so the votes expired about when they arrived. Nearly every check then asked
three members. That tripled the circuits, which waited in Tor's queue and made the votes older still.

**Fix.** A vote's age counts from the start of its TLS handshake, after the circuit is built. The answer cannot be older
than that, so the bound of 8 s holds as before.

| Round trip | Outage | Result, in one run each |
|---|---|---|
| 1 s | None | The full 5 packets/s, no skipped slot that the page showed, and at most 122 open files |
| 0.5 s | 30 s | Full rate and no hold within 20 s of its end |
| 1 s | 30 s | The same |

Each run saved its tip within 10 s.

**What lost.** A [limit](page-congests-slow-link.md) of 32 running checks hid the cause, and held long tips with two silent
members. Applying it only while f+1 members are overdue recovered from the outage no faster, so it was not kept. An earlier
expected failure counted the connections on a blocked link, on the wrong guess that more than 32 were the cause.

**Test.** `wait_for_a_circuit_does_not_age_a_vote`.
