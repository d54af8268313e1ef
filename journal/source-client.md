# How a source chooses an epoch, and when it posts again

## A gateway can name the wrong epoch

The first design took the epoch from one gateway's health answer and checked the certificates on its keys.
That trusts the gateway in two ways, both found by reasoning before any run.

**The next epoch.** Keys of epoch e+1 are certified when e opens. A gateway that offers them gets a packet
that honest members refuse for up to 10 minutes, and the client may not build another. Two of seven first
contacts could be delayed like that.

| Option | Cost | Outcome |
|---|---|---|
| Always ask f+1 members | 3 TLS connections per tip | Kept as the fallback |
| Certify the entry keys only when the epoch is about to open | Delays cover and the first receipts of every epoch | Rejected |
| The health answer carries a receipt certificate of the epoch | 99 bytes and one cached pairing check | Chosen |

The gateway keeps the first certificate that it returned in the epoch. Until it has one, clients fall back
to f+1 matching answers.

**A forgotten epoch.** A closed epoch normally costs one extra packet: f+1 members sign an exclusion. After
1,008 epochs they answer `Unknown`, so a gateway that offers epoch 0 of an old cascade would leave the tip
pending forever. The client therefore counts a member that answers `Unknown` and names an epoch so far
ahead that the packet's epoch closed before the packet existed. With default parameters that holds for
packets under 150 s old, and only the process that built the packet applies it. This departs from the rule
that only signatures allow a second packet.

Review showed that f+1 such answers can put one tip in two batches, so the rule now takes 2f+1. See
`promise-check.md`.

What remains: the lying gateway gets one packet under old keys. That matters if it has all layer keys of
that epoch in all groups. Asking f+1 members every time would close this too.

Timestamps later replaced the unsigned rule and bounded this; see `directory-views.md`.

The health answer also contains the keys, so a tip takes four round trips (TCP, TLS, health, post) instead
of five, and its requests do not depend on what the client has cached.

## Hedging

Two faulty members are the first two choices for 1 tip in 21, which is above the 99th percentile. A fixed
delay would have to be under 2.5 s to reach the third member within 5 s, and an honest receipt takes up to
3 s. So the second post waits 3.3 s, and the third follows at the latest 4.8 s after the health check began.
A member that already stalled in the health check counts as one of the two.

Measured once with 500 tips per row against the mock members of `crates/qmix-client/tests/source`, with
temporary delays: three round trips of 100 to 600 ms per connection, and 1.5 to 3 s per receipt.

| Two faulty members | p50 | p99 | Maximum | Posts per tip |
|---|---|---|---|---|
| None | 3.3 s | 4.7 s | 4.8 s | 1.00 |
| Dead | 3.4 s | 4.7 s | 4.9 s | 1.00 |
| Stalling | 3.6 s | 6.3 s | 6.5 s | 1.04 |
| One stalling, one censoring | 3.8 s | 8.7 s | 9.0 s | 1.35 |
| Censoring | 3.6 s | 8.8 s | 9.1 s | 1.57 |

## One request per packet

A tip took four round trips: TCP, TLS, health and post. The options were compared on paper.

| Option | Problem |
|---|---|
| Cache the epoch's keys and post at once | A real source sends every 2 minutes, and an epoch lasts 10, so with several cascades its cache is mostly stale. Only the lab's shared client would gain. A stale packet costs an exclusion proof, and a packet posted to a cascade without a quorum cannot move to another. |
| The health answer in the certificate | Needs an X.509 parser, and burdens every other connection. |
| The health answer as TLS 0.5-RTT data (chosen) | The ClientHello has to ask for it. |

The ClientHello asks with ordinary values, the ALPN name `http/1.1` and Ed25519 as the only signature scheme. That no longer
names the program, but it is still a fingerprint, as is the relay's public address.

The hedge followed. The old second and third posts were 0.65 s apart, so they were parallel in effect. Now both connect at
3.2 s and post at 4.2 s: a slow honest receipt wastes two handshakes instead of two lane entries. Calculated for round trips of 600 ms, the
packet reaches an honest gateway after at most 5.2 s instead of 7.7 s. A gateway that offers a closed epoch or claims a newer
directory still costs more than that.

A gateway's CPU time per connection, in three alternating runs of a variant of `gateway_benchmark` (development profile, busy machine):
617 to 762 µs with `GET /health`, 589 to 660 µs with the answer in the handshake, and 180 to 204 µs for a refusal by alert.

An earlier hedge was rejected on one run at 5,000 tips/s between machines. With two silent members, 39% of the receipts took over 3.2 s, 22% over
3.6 s and 11% over 4.2 s, while the tips that needed the hedge were about 6% (those over 5.4 s). Posting at 3.2 s would
triple a third of the honest packets, for a gain of under a second.

## Text in the outbox

A version 1 entry is bound to its epoch, so a new packet needed the text. The first outbox wrote the text when a run ended
without a receipt, and a crash lost every waiting tip. The version 2 seal omits the epoch. The difficulty was a newsroom that
cannot open it yet:

| Option | Outcome |
|---|---|
| Encrypt the text with a local key | The key is on the same disk. In the kernel's keyring it does not survive a reboot. |
| Store a version 2 entry and wait for the upgrade | Durable, but it may never leave. Kept as the last resort. |
| Seal one version 1 entry for each of the next 1,024 epochs (chosen) | 2.2 MB per cascade, and the source must know an epoch. |

The cascade is still chosen without regard to the tip. If no stored entry fits, the slot carries cover.

## The mirror's timing

Using the cache and never asking the mirror would leave an old cache to the mercy of relays that have since been replaced. A
timeout would still let the mirror choose any time below it. So the source waits a fixed time, and the download continues behind it.
That left the mirror one choice per version: a source from which it withheld the version waited 3 s for the mirror again, and then
fetched it from a gateway. Now that second wait is skipped, and every source with a new version waits 3 s, however it got it.

## A page's token while the program is stopped

An open tab polls its port, so a local user who listened there got the token, which is valid again after the restart.

| Option | Result |
|---|---|
| A new token at each start | Rejected: the open tab could not continue. |
| Check the user id of the connecting socket | Rejected: it is specific to Linux, and excludes a browser that runs as another user than a service. |
| The server answers a challenge with an HMAC of the token before each request | Not enough: a reload still sent the token, since it is in the URL. |
| A service worker that checks the server before a reload | Rejected: the port's holder supplies its update, and it leaves a trace in the browser. |
| A new token on the same port, which an open tab obtains with a key in its memory | Not enough: the page that a reload fetched can install a service worker, which sees the next URL. |
| The same, with a new port in the printed URL, and the last 8 ports kept for open tabs | Chosen. A tab takes no new token if its origin has a service worker. Bookmarks stop working. |

No design can keep the port's holder from answering a reload with a false page: plain HTTP on loopback authenticates no server.

## Building packets

Wrapping costs about 140 µs per packet in batches of 64, and 1.5 ms alone. Batching only when the thread pool is busy
would keep all cores at the expensive rate first, so requests wait 30 ms for others instead.

## Finding a repeated tip in the outbox

`Outbox::claim_tip` reads every entry. With entries of 10.9 KB in the page cache, that took 0.7 ms for 10 entries and
46 ms (45 to 65) for 1,000: medians of 5 in the test profile. It stays, since a send takes longer than that over any
long link, and an index on disk would be another file that holds tip identifiers.

The salted hash by which it recognises the tip also confirms a guess of the recipient and the whole text to someone who takes
the disk. That is inherent: they can run `source send` with their guess on a copy, so any rule that decides from the disk and the
text alone answers them too.

| Option | Outcome |
|---|---|
| No hash; derive the `tip_id` from a stored salt and the text, and let the newsroom discard the repeat | Arrives once, and the disk confirms nothing. But each repeat is a second packet that the newsroom can link to the first, so it and an observer intersect the senders of two batches. That needs no seizure. |
| No hash; a `send` first settles the pending tip | It cannot tell whether its own tip is that one, so it duplicates or loses it. |
| A hash of a few bits, for deniability | A false match loses a tip. |
| Key the hash with a secret in memory | A repeat after a reboot arrives twice. |
| Argon2 instead of the fast hash | Slows a search, but an exact guess needs 8 hashes, one for each newsroom of the bucket. |

So the hash stays, for `source send` only and until the receipt. The page lists pending tips instead and stores no hash.
