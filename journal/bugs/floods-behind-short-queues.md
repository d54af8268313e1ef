# Two flooding members make tips late behind short router queues

**Found by** the lab, on real relays and an idle machine. With queues of 25 ms, 2% loss and 300 ms on every link,
`flood-far-links-short-queues.toml` took 37.0 and 33.2 s, and saved 93 and 97%. With queues of 500 ms it took 29.7 s, and
with delays of 50 to 300 ms 26.2 s. The refusals follow from the late batches, which start the admission window.

**Method.** The machine was busy, so a preloaded library ran the clocks of all 21 relays 2 or 3 times slower, which
reproduced the miss. A throwaway build logged every shard, every drop in a queue and every change of a rate.

**Causes.** A fragment that loses more datagrams than its parity repairs takes 1.1 s instead of 0.5, and lowers its
connection's rate for good. A batch makes 30 transfers in sequence, and has no such second to spare.

- **The sender's uplink.** The scheduler releases whole messages, and each connection paced its own. Seven handoff
  connections, with quinn's gain and parity, sent at 1.4 times the link. 28% of the handoffs met a drop there.
- **The receiver's downlink.** The flooders' junk is about as many bytes as all honest shards, and arrives in bursts.

**Fix, in part.** All connections of a relay share one limit on their datagrams. No later run had a drop on an uplink.

On the idle machine, one run each then gave 32.9 s and 97.7% saved with short queues and 300 ms, 28.3 s with long queues,
and 24.5 s with delays of 50 to 300 ms.

Single runs with slowed clocks and 24 s of load:

| Variant | Slowest tip | Median join | Mean handoff |
|---|---|---|---|
| Before | 35.9 s | 548 ms | 883 ms |
| The shared limit, and no rate below the initial one | 33.8 s | 572 ms | 828 ms |
| The same, and junk shards cost 51 times their size | 29.3 s | 495 ms | 677 ms |
| The shared limit, 45% of each peer's share and half of its window | 44.0 s | 728 ms | 1,113 ms |

The machine's load differed between the runs, and was highest in the last. The floor on the rate is not kept, because a slower path would then lose datagrams in every burst.

**Still open.** The last row recognised the lab's junk by its random shard index, which a real flooder need not use. An
honest member's shards are discarded too, when they are late or their receiver lags. Charging for those would throttle the
two slowest honest senders, which the batch needs as soon as two others stall. And a flooder that sends only what an
honest member might, in bursts at a bad time, still overflows the queue.

**Cost.** A control message can wait some milliseconds for other connections' datagrams.

**Tests.** `datagrams_of_one_message_leave_no_faster_than_the_uplink`, and for the remainder
`known_issue_flood_behind_a_short_queue_costs_fragments_a_round_trip`, which passes without its two flooders.
