# Upgrades across peer protocols

**Problem.** Moving 21 relays one by one to a new peer protocol refused all tips from the 3rd to the 15th. Both builds
called themselves 0.1.0, and `status` blamed the peer port.

| Option | Result |
|---|---|
| Relays speak both protocols | Not built: it would keep the TCP transport and the old mixing messages |
| All operators restart at one time | Refuses tips until the slowest quorum is back |
| Drain one cascade at a time | Chosen. It needs a second cascade, and no code for the old protocol. |

Runs of `python -m tests.upgrade` from 6d2362f, on a busy 32-core machine. None had a refusal, a failed fetch, a loss or a duplicate.

| Network | Tips |
|---|---|
| 3 groups of 7, production parameters, with a new substitute cascade; the drain took 77 s | 3,473 |
| 2 groups of 4, with a new substitute cascade | 628 |
| Two old cascades of 2 groups of 4 | 408 |

What the runs showed:

- Nothing told the authority when a cascade's last batch had reached its exit group. `status` now says `drained`.
- With real old relays, `status` still blamed the majority's peer ports, because it counted the minority's accusations.
- A new newsroom said only that an old exit group "did not answer". It now names the group's release.
- An old newsroom with a cached directory only warns about format 3, and exits with 0. A released program cannot be changed, so the
  directory goes last.

## Packet format 2

Release 0.3 also changes the sources' packets, so no source works with relays of both releases. A source already skips a
cascade that fails its health check. The procedure therefore keeps one cascade of each release active while sources
upgrade. It splits the senders by release for that time. A 0.3 authority cannot drain a cascade of 0.1, which cannot read
its directories, so 0.1 upgrades in place.

Runs with 3 groups of 7, production parameters and 8 sources, on a busy 32-core machine. No tip was lost or repeated.

| From | Procedure | Saved | Pending, then resumed | Refused |
|---|---|---|---|---|
| 0.2 | A new second cascade | 4,743 | 0 | 0 |
| 0.2 | Two old cascades | 7,028 | 0 | 0 |
| 0.2 | In place, with at least 38 saved tips in flight | 275 | 7 | 19 |
| 0.1 | In place, with at least 31 | 315 | 6 | 24 |

What the runs showed:

- A cascade of 0.2 relays that a 0.3 authority had added stopped at its upgrade, with a saved tip inside. The old relays
  ignored `layer_order = 2` and bound their seeds to order 1. Groups of 4 have one order, so small tests passed. A
  descriptor without a bandwidth now selects order 1.
- A 0.2 source said `the response body does not decode`. The only text of a relay that it prints is the body of an HTTP
  error, but its health check ends in the TLS handshake. New sources therefore offer other ALPN names, the old ones fall
  back to `GET /health`, and that route requires `packet_format`. A new directory format would have stopped old
  newsrooms too. The old page replaces every such error by a fixed text, which no relay can change.
- Replies are packets too, so a 0.2 newsroom receives tips from a 0.3 cascade but cannot reply. Its replies wait.

## Release 0.5: programs of 0.1 to 0.3 are no longer supported

Little code served only those programs, because 0.4 uses nearly all of 0.3's protocol.

| Code | Decision |
|---|---|
| The fallbacks for an exit relay without `reply-expiry` (0.2) or `last-certificates` (0.3) | Deleted |
| The authority's check that relays read directory format 4, and its query of all relays | Deleted. An old relay keeps its version, and `status` reports that. |
| Seal version 1 in the Python client | Deleted |
| The harness's run with mixed programs of 0.2, and two known issues | Deleted |
| Directory format 3, `/epochs/{epoch}/keys`, timestamps, seal version 1 of `source send` | Kept: 0.4 uses or documents them. |
| Packet format 1 in relays, parts without a manifest, old outbox entries | Kept: stored data has them. |
| The errors `upgrade your program` and `its relays must upgrade`, the marker that stops an old authority, and the defaults that let `status` read an old relay | Kept: they make an old program fail clearly, or name it. |

One guard is new: exit relays [refuse the acknowledgements](bugs/old-newsroom-skips-stored-tips.md) of a newsroom of 0.1.

Runs of `python -m tests.upgrade OLD_PROGRAM --sources 8`, with 3 groups of 7 and production parameters, on a 32-core machine
with a load of 30 to 600. The new program had the product code of 6f813341. No tip was lost or repeated. In place, two of the three
newsrooms kept the old program until the end.

| From | Option | Saved tips in flight, for one mailbox | Saved | Pending, then resumed | Refused |
|---|---|---|---|---|---|
| 0.1 | `--in-place` | 40 | 465 | 3 | 91 |
| 0.2 | `--in-place` | 34 | 227 | 7 | 21 |
| 0.3 | `--in-place` | 31 | 225 | 0 | 28 |
| 0.4 | `--in-place` | 30 | 192 | 0 | 9 |
| 0.4 | `--layer-order` | 31 | 1,748 | 0 | 35 |
| 0.4 | None: a new second cascade | | 3,197 | 0 | 0 |
| 0.4 | `--two-cascades` | | 4,987 | 0 | 0 |
| 0.4 | `--reserves` | | 3,383 | 0 | 0 |

On 5a8a0a74, `--in-place` passed again from 0.1, 0.2, 0.3 and 0.4, with 196, 167, 213 and 168 tips, of which 29 to 36 for
one mailbox were in flight.

Single checks with the released programs, which the harness does not have:

- **A newsroom of 0.1, and `retention_hours = 0`.** It skipped three tips of the Python client, and had them after its upgrade.
  With relays of 0.4 they never arrived. The first attempt passed with both releases and proved nothing, because `source send` uses
  seal version 1 for a tip that it posts at once.
- **Old clients in a new development network** with a reserve and large packets. 0.1 refuses the directory, and a source of 0.2
  is told to upgrade. Sources of 0.3 and 0.4 send, and newsrooms of 0.2 to 0.4 receive all tips, also a large packet.
- **Each release's development network, inbox and backup** opened with all their tips.
- **Replies** that 0.2, 0.3 and 0.4 had published or queued were read after the upgrade, and a source of 0.4 read a new one.
