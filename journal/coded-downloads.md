# From the exit's publication to the newsroom

## Problem

A reader polled one member for its pages. One that withheld them cost 1.25 s and a round trip, and each cheater can do that to a
seventh of the newsrooms in the batch of its choice. The slowest tip counts, so that wait is in every worst case.

The uplink added a second wait. All newsrooms download at once, 1.6 copies of the batch from each of five members, and that class
had 15% of a link that was also sending the next batch.

## Options

| Option | Outcome |
|---|---|
| Push from one member | Rejected on paper. Long polls already send at once, and the timer for a member that withholds stays. |
| A shorter hedge delay | Rejected on paper. The round trip stays, and two members have the output 0.2 to 0.4 s after the others (simulator), so honest ones would cause duplicates. |
| 3 of 5 shards from the last holders | Rejected on paper: 2.67 copies from each, where the link limits the rate. |
| Whole pages from three members for small buckets, shards for the rest | Not built. By arithmetic 3.8 requests a batch instead of 7, for 0.35 copies more. It is the next thing to try for the exit's processor. |
| Chosen: 5 of 7 shards while batches have 2,000 packets | No timer, and the 1.6 copies that pages cost with two faults. A quiet day is unchanged. |
| Chosen: downloads keep their unused share, for up to 0.5 s of the link | Their share over time is unchanged. |

Shards are long polls and no stream, so the server's limits on slow readers apply as they are. A member encodes each one once.

## Measurements

Seven real stores serve 1,000 readers of 500 buckets over uplinks of 250 Mbit/s, a quarter of both at full size. Batches have 12,250 tips
with the lab's skew. TCP has round trips of 100 to 600 ms and an MTU of 60,000, and two members get the output 0.4 s late. Times end
when a reader has verified its pages.

```sh
python3 tests/delayed_links.py cargo test --offline -p qmix-relay --lib time_downloads_of -- --ignored --nocapture --test-threads 1
```

All runs used the test profile on a shared machine of 32 cores, with all readers in one process. No idle machine was free.

| Seconds from the publication | Load average | Pages | Shards |
|---|---|---|---|
| Last reader, worst batch after two members began to withhold | 20 to 30; one and two runs | 2.88 | 2.11, 1.38 |
| The same, with busy uplinks in half of those batches | 120 to 160; six runs | 3.00, 2.97, 2.92, 2.96, 2.76, 3.21 | 3.11, 1.69, 2.29, 2.17, 2.04, 3.49 |
| Last reader, no faults | 20 to 30 | 0.83 to 1.19 | 0.87 to 1.10 |
| Last reader, once it avoids the two members | 20 to 30 | 1.23 to 1.30 | Needs no avoiding |
| Median reader, no faults; two faults | 20 to 30 | 0.3; 0.35 to 0.5 | 0.5 to 0.6; 0.8 to 1.1 |

The limit with two faults is 1.1 s: 0.4 for the late outputs, 0.3 for the link, and 0.4 for the bytes.

**Shards trade the typical tip for the slowest.** They remove up to 1.5 s from the worst batch, and add about 0.5 s to the median. On the
overloaded machine the gain was 0.6 to 1.3 s in four runs, and none in two. They also cost processor time: 23 to 26 s against 13 to 14
for the members, and 14 to 16 against 9 to 10 for the readers. That is about 10 µs more per tip and member for a quarter of the newsrooms.
A third of the members' time is for each bucket and not for each reader, and the test profile leaves the coding loop unoptimized.

| Busy uplinks and two faults, last reader | Pages | Shards |
|---|---|---|
| 15% of the link (one run each, overloaded machine) | 3.5 to 7.2 | 2.9 to 3.9 |
| The share is kept while batches are sent (three runs) | 1.6 to 6.1 | 1.4 to 3.4 |
| And while the link is idle (six runs) | 1.2 to 2.3 | 1.2 to 3.5 |

The second version missed that a link which was idle had kept nothing for the first batch. So the uplink's share is the larger gain, and
pages get it too.

## The simulator

It counted 3 delays and the hedge from the first member. For large batches it now counts 1 delay from the fifth member, and for all the
time to send 1.6 copies. It still omits TCP, the inbox, and the downloads' load on the other traffic. It has no reader, so no mutation covers
the shards. `corrupt_mailbox` alters and withholds them on real relays.
