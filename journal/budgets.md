# Budgets for each peer, and one scheduler for the uplink

All runs below are single runs on one 32-core machine that nine people shared, at the load averages given. The lab reported an
overloaded load generator in each.

## Closed connections

One peer took a relay from 0.15 to 2.9 GB in 12 s. It filled the window and closed, with a `max_ack_delay` of 16 s, and quinn
keeps a closed connection for three probe timeouts.

| Option | Outcome |
|---|---|
| Stop every stream when its reader ends | Rejected on paper. It frees stream data only. Outgoing connections and outsiders' handshakes drain in the same way. |
| Give no window while an old connection drains | Rejected on paper. quinn does not report the end of draining, and a restarted honest peer would wait. |
| Cancel the connection's task when its owner drops it | Chosen. quinn then frees the connection, and later datagrams get a stateless reset. One last poll sends the close frame. |

In `fill_and_close_connections`, 24 connections of 32 MiB grow the process by 503 MiB without the cancellation, and by 129 to
142 MiB with it. The test's first version passed without the fix too (223 MiB): the relay asks for a short acknowledgement
delay, and the test's peer obeyed. It now hides `min_ack_delay`.

Archive responses were a second case of the kind. Each is read from the disk, so a peer that requested them and did not read
filled its send queue with 512 MiB of copies. A queue now holds one.

## Downlink

A peer's mean share follows from the layout: one fragment of each packet is 1/23.9 of an entry member's traffic.

| Option | Outcome |
|---|---|
| A window of the share times the round trip | Rejected on paper. A batch's transfers are bursts at several times the mean, and each would wait a round trip. The peer also chooses the round trip. |
| Grant credit by hand with `set_receive_window` | Rejected on paper. quinn returns credit on each read unless the window has shrunk, so this depends on its accounting. |
| Fair queuing of reads at the link's rate | Rejected on paper. Faulty peers would fill whatever is idle, and honest bursts would meet a full link. |
| A token bucket on reads, 8 s deep, and a window for the peak rate | Chosen. |
| Shares that follow the decided batches' sizes | Not built. At half load it would free a sixth of the link, but it is another feedback loop. |

So the share alone is not the whole budget, as first designed: a peer can save 8 s of it and send that at once. The window bounds
the queue that this causes, to 0.67 s of the link for two faulty peers in the group and two upstream. Their sustained junk takes
about 40% of the link.

In an instrumented run of `slow-links-flood`, no honest member throttled a frame of an honest peer, and 62 of the 5,851 busy
rounds on honest members' links ended in congestion.

## Uplink

The first design put every batch before any download. But a page is the last transfer of an older batch than any in the queues,
and under strict priorities a flood of downloads would in turn starve the repeats that a restarted member needs. So three
classes share the link by weight: 80, 15 and 5%. Newsrooms are 13 to 17% of an exit member's bytes.

HTTPS connections wait below HTTP, so a client that does not read gets no further grant, and a cancelled request costs only what
was written. HTTP/2 writes one frame of 16 KiB at a time, so a busy connection's grants double, up to 128 KiB.

A fetch counted as a first send. By requesting every block and input, two faulty peers could take up to a quarter of the uplink
(arithmetic) ahead of the oldest batch. Data beyond a peer's share now counts as a repeat. Without that rule,
`peer_that_fetches_old_batches_beyond_its_share_yields_to_a_later_batch` fails.

QUIC's retransmissions and acknowledgements, and TLS handshakes, are not counted. The gain for the exit group on 1 Gbit/s links
needs a run between machines, because the emulator does not limit TCP.

## Requests for pushed steps

A joiner asked all five holders for each step as soon as it expected it. It now does so only after a reconnection, a dropped
shard, a refutation or a jump to a checkpoint, and otherwise after the retry interval. That removes five messages per step and
slice. Its gain in time was not measured.

## Scenarios

The `flood` fault now sends junk at its own link's rate, so these do not compare with earlier runs of it.

| Scenario | Build | Load average, before and after | Saved | Slowest, from the receipt |
|---|---|---|---|---|
| `unequal-links` | Packet format 1 | 197, 148 | 100% | 19.8 s |
| `fast-cheaters` | Packet format 1 | 141, 197 | **64%** | **44.3 s** |
| `fast-cheaters` | Format 2 | 74, 97 | 100% | 26.3 s |
| `fast-cheaters` | Format 2 | 389, 302 | **95%** | **33.2 s** |
| `fast-cheaters` | Format 2, no downlink budget | 302, 641 | **50%** | **71.5 s** |
| `slow-links-flood` | Format 2 | 97, 234 | **76%** | **37.6 s** |
| `slow-links-flood` | Format 2 | 199, 298 | **61%** | **36.4 s** |
| `slow-links-flood` | The same binary | 8, 113 | 100% | 22.3 s |
| `slow-links-stall` | Format 2, the earlier admission window | 234, 178 | **68%** | 29.6 s |
| `byzantine/flood` | Format 2 | 143, 437 | **9%** | **78.5 s** |

I first blamed the two failures of `slow-links-flood` on congestion. The instrumented run showed almost none, and the same binary
passed when the other users were idle. `byzantine/flood` needs most of the machine, and its clients ran out of CPU time from the
first second.

The timed simulator then had no downlink budget, and shared a link equally among its paths. It predicted 26.5 s for `fast-cheaters`,
17.2 s for `slow-links-flood` and 27.9 s for `slow-links-stall`.

## The budgets at release 0.5

### Received data

A packet causes the same transfers whichever members fail. So a member can compute each peer's **share**: the fraction
of its bandwidth that this peer needs when the cascade is fully loaded. It reads the peer's messages no faster than
that, and QUIC's flow control then stops the peer from sending more.

A peer gets 1.1 times what the open batches need, and at least half of its share. It may save up 8 s of that and use it at
once. A member that is catching up gives the whole share, and so does one whose group [needs that peer](flooding-peers.md#omitted-heartbeats). The metric
`qmix_throttled_frames_total` counts the messages that had to wait.

| Peer | Share for bulk messages | Flow control window, at most 64 MiB | Control messages |
|---|---|---|---|
| In the same group | 4.3%, plus 6.5% for each half of a step that the peer sends to the member | 0.23 s of the bandwidth | 512 kB/s |
| In the previous group | 4.3% | 0.1 s of the bandwidth | 64 kB/s |
| In the next group | 64 kB/s | 45 kB | 64 kB/s |

Each new connection starts with a full window, which is charged to the peer's share, so reconnecting gains nothing. A
peer that ignores flow control can flood the link as any outsider can, and qmix
does not protect against that.

### Sent data

One scheduler keeps everything that a relay sends within its bandwidth. Queues thus form in the relay, which knows their
priorities, and not in a router. Control messages, parity and HTTPS writes of up to 8 KiB count against the
bandwidth but never wait. Three classes of traffic divide the rest, and each may use what the others leave:

| Class | Part of a full link | Order within the class |
|---|---|---|
| Blocks and shards, up to each peer's share | 75% | Lane blocks first, then the oldest batch, and within it the lowest sum of layer and slice, whichever peer it is for |
| Longer HTTPS responses, such as newsrooms' downloads | 20%; what it leaves unused goes first later, for up to 0.5 s | Round robin among connections |
| Shards that are fetched or requested again, whole copies, and data beyond a peer's share | 5% | Round robin among peers |

A shard that is requested again follows all first sends to the same peer. The exception is a shard of an open batch that
was lost with a connection: it keeps its position among them, because the peer's later batches wait for it.

A new connection starts at a third of the slower member's bandwidth within a group, and at a
seventh for a handoff. Congestion control adjusts the rate from there, but goes below half of it only after five
round trips in a row with congestion. A connection keeps to its rate at any round trip,
in bursts of 3 ms, or of up to 8 ms after a pause.

The connections then take turns, ten datagrams at a time, so that together, with parity and retransmissions, they are never
more than about 10 ms ahead of the link.

A peer may fetch the blocks of 2.5 lanes in the first class. In the last one it gets a sixteenth of a copy of the admitted
packets, and 12 s of a whole copy at once. After 6 s without a retired batch, it gets any amount. That class's bytes are
therefore charged twice, which leaves half of its allotment unused and lets a router's queue drain.
