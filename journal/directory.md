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
