# Keeping the directory cheap to read

## Problem

Every `source send` loads the whole directory, and every relay and newsroom polls it. With 1,008
relays and 4,000 mailboxes the file has 609,608 bytes.

## Proofs of possession

Aggregated BLS signatures are safe only with a proof of possession for each key. Signing that
directory, which checks all proofs, took 379 ms with all 32 cores available on a busy machine.
Readers already trust the authorities for the list of members, so only signers check the proofs.
Decoding, one signature and the structural checks then took 6 to 20 ms (7 runs, test profile).

## Polling

4,000 newsrooms that download the file every 10 s, the first default, would draw 244 MB/s from the
mirror. `If-None-Match` would fix that, but a mirror can hand each client its own ETag and so
recognise a source across Tor circuits. Instead the version is in the first 48 bytes, and a reader
closes the connection when it sees the version that it has. The mirror learns one bit. The saving
depends on the server's congestion window and was not measured. The default interval is now 30 s.

## A race that the operator test found

A source that had fetched the directory less than a second before a cascade was drained skipped the
rate-limited refetch and refused the tip. It now waits out the limit and refetches.

## Format 3 and the succession of authority keys

Replacing one of three signers split the network. A source with the old `client.toml` refused every later
version, missed a `mailbox close`, and its tip was saved for a leaked key.

| Question | Rejected | Chosen |
|---|---|---|
| Where the old keys' signatures live | Separate files per generation: mirrors and relays would have to serve several. Inside the signed body: the digest would change with each old signature, so holders would sign in two rounds. | After the body of every version. One round, in any order. |
| Which links a reader verifies | Those after its pinned set. Anyone can post a file to a relay, so a relay with new keys would accept one without the early links and serve it to old clients. | All, so the file also lists the first set. |
| What a link signs | The new set and its index. Two holders who also belong to a later set would then have signed a way from that set back to the replaced one. | The whole sequence up to the new set. |
| How a reader finds its set | Any link that a threshold of its keys signed, which has the same flaw. | Equality. A set may not repeat. |
| Revocation | Expiry dates: they need clocks and regular offline signing. | The cached sequence must be a prefix. A reader with old keys and no cache stays exposed. |
| A new mailbox key | Changing the entry in place: exits would stop keeping the old key's tips. | A second entry with the same name and bucket. The exits needed no change. |
| When a file has format 3 | Always: the first publication would cut off every older program. | Only when its content needs it. |

Readers keep the signed bytes instead of encoding the directory again, so they verify and forward parameters that they do not know.

Confusable names are the authority's check, not the reader's: published directories have such names, and readers with
different Unicode tables would disagree. One skeleton is not enough without case. Two variants (fold first, skeleton first)
still accepted "BECTИ" beside "Вести", so a third starts from uppercase.
