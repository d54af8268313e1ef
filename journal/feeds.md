# From the exit's publication to the newsroom

The first design was long polls for 5 of 7 shards. [Feeds](#feeds) replaced it.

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

The command is [below](#measurements-of-feeds).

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

## Feeds

### Problem

In the [peak](peak-on-seven-cascades.md), a tip spent up to 30 s in this leg. Nearly all such tips were for the busiest mailbox, most in the cascade
whose exit members altered their shards. The slowest times jumped by 22 s for tips of second 224, and then fell for 60 s: one stall, and a slow recovery.
That run recorded nothing about the leg, so its cause is inferred. These were found, and the first two were reproduced:

1. With two faulty members, 5 of 7 shards need the slowest honest member. Wrong shards counted as progress, so the reader waited up to 10 s for it.
2. It then read pages for 16 batches, which is 56 s. The bytes per member show that cascade 3 often did. A reader whose three polled members were the
   two faulty ones and the late one learned of no batch until its probe after 10 s.
3. The hedge delay was twice the third-highest latency, and a cancelled request counts with its age. So two members that withhold and one that
   lags doubled it with each batch. It now follows the median of the measured members.
4. A reader tried up to 28 sets of shards of 11 MB for each part, and asked the same cheaters again for the next.
5. Mailbox 0 was on a machine whose host took up to 61% of its processor time from 200 s on. That remains, and the lab's table now names it.

### Options

Copies are per member, with two members dead and eight readers per bucket.

| Option | Waits for | Copies | Outcome |
|---|---|---|---|
| Pages | A timer, per cheater and batch of its choice | 1.6 | Stays for quiet days and for catching up |
| Long polls for 5 of 7 | The slowest honest member | 1.6 | Removed |
| Pushed, 3 of 7, and copies from three members for small buckets | The third honest member; for a 35th of the small readers the slowest | 3.3 as measured | Built and dropped. It exceeded the downloads' 15% of a saturated uplink, and fell 13.8 s behind. Beside two cheaters and a member that lagged by 12 s, the last reader still took 12.6 s. |
| Pushed, 3 of 5, with members replaced as they fail | The slowest honest member, whenever cheaters choose | 2.7 | Rejected on paper |
| Chosen: pushed, 4 of 7, and copies from four members for small buckets | The fourth honest member | 2.0 | |

Copies save the exit nothing once its uplink is the limit: by arithmetic, each millisecond of processor time costs one of the link. They
save a newsroom three of seven connections. So the choice is by the product of the bucket's and the batch's size. With 30 open
cascades about nine in ten newsrooms take copies, and with 7 at the peak almost none. The downloads' share of a saturated uplink rose from 15% to
20%, which is the proportion of 2.0 copies to the 7.7 of mixing.

### Measurements of feeds

```sh
python3 tests/delayed_links.py cargo test --offline -p qmix-relay --lib time_downloads_of -- --ignored --nocapture --test-threads 1
```

The method is the one above, in the test profile, with all readers in one process. The machine was shared, at load averages of 30 to 70,
so its threads waited for a core for up to three times as long as they ran. Each figure is one run. The old code is in e9d1334e.

| Seconds from the publication: median reader; last reader of the worst batch | Pages | Long polls, 5 of 7 | Feeds |
|---|---|---|---|
| No faults | 0.3 to 0.5; 1.2 | 0.5 to 0.6; 1.0 | 0.3 to 0.5; 1.2 |
| Two members withhold | 0.4 to 0.7; 2.8 | 0.8 to 0.9; 1.5 | 0.6 to 0.7; 1.2 |
| And the uplinks are busy (15% for downloads; 20% for feeds) | 0.5 to 0.7; 1.5 | 1.0 to 1.5; 3.1 | 0.4 to 0.8; 1.5 |
| Two corrupt their replies, and an honest one lags by 12 s | 0.3 to 0.4; 12.1 | 0.4 to 7.3; 13.0 | 0.9 to 1.5; 2.3, at a load average above 240 |
| MB from an honest member in 15 batches, two withholding | 132 | 146 | 193 |
| Processor seconds of the members; of the readers | 15.7; 10.7 | 30.6; 17.6 | 22.3; 10.2 |

An earlier run of feeds with corrupt members, beside three test suites, took up to 9.0 s, and 3.8 s before its faults began.
The benchmark has two readers per bucket instead of eight, and leaves the coding loop unoptimized, so nearly half of the members' time with feeds is
encoding. Pages waited for the probe if a reader's three members were two cheaters and one that lagged. That was one reader in 35.

### Between machines

Each row is one run of one cascade with 4,000 newsrooms, from the lab's table. These runs were made for other questions, and none had `corrupt_mailbox`.

| Seconds from publication to inbox | Half | 90% | 99% | Last |
|---|---|---|---|---|
| 3,000 tips/s offered | 1.2 | 1.7 | 2.4 | 3.1 |
| 3,500 tips/s offered | 1.2 | 2.0 | 2.9 | 3.1 |
| 5,000 tips/s offered on 2,400 Mbit/s, with `flood` and `stall` | 0.9 | 1.5 | 1.9 | 2.5 |

The limit is 0.2 s and the time to send two copies. On 1,000 Mbit/s, the slowest mailboxes were in the busiest bucket, on a machine whose host took up to half or more.

### Starved readers

One run had 12 cascades and 4,000 newsrooms, of which 73 shared each machine of two cores with sources. Those machines were saturated, and their
hosts took up to 63%. The leg took 0.6 s at the median, **8.5 s at 90% and 50 s for the last tip**. The code then made a starved reader do more work:

- A reader that is behind finds each part in its first feed, and reads no other. It took those for lagging after 1.25 s, and replaced them, each with a new
  TLS connection whose feed could already be too old. It now reads what has arrived before it judges, and waits 10 s.
- Each batch passed through the thread pool twice, behind the sources' work, also for two entries. Parts of up to 64 KiB are now verified in the reader's task.
- When a cascade opened, every newsroom connected to all seven members for a probe. It now asks four, unless one is late.

These three were found by reading, and their gain is not measured.

### Three right shards

In a peak of 20,000 tips/s, 21 tips were late because their readers took 10.2 to 10.6 s for one batch, beside two members with `corrupt_mailbox`.
A certificate proves only three honest shards, and a part needs four. A reader with three waited for three timeouts, as about 580 mailboxes seem to have done
in that batch. A wrong shard counted as a fourth sender, so a reader that got one waited for all eight, which is 10 s. This is inferred from the delivery
times and reproduced in a test. The run does not show why two honest members sent no shard.

Now the reader requests the page from f+1 members after one timeout, and takes whichever is complete first. Its feeds stay open, so a starved reader
replaces none. It requests nothing while more than f members are sending, since one of them is honest and the link is the limit. Not counting wrong shards
would still cost 3.75 s, and a cheater could send useless bytes instead. The gain is not measured between machines. A cheater can still delay
a bucket's further pages by one hedge delay.

### The fourth member

In page mode a reader polled three members, so one in 35 learned of a batch only from its probe, 10 s late, if one honest member lagged beside two cheaters.

| Option | Outcome |
|---|---|
| Poll further members once a batch is overdue | Rejected on paper. Batches are irregular under load, so all newsrooms would open connections just when the exit is slow. |
| Poll four, and ask the two that have sent the certificate | Rejected on paper. Both cheaters can send it and withhold the page, which costs a second hedge delay of 2.5 s. |
| Chosen: poll four, and ask the other three for a late first page | Like a feed of copies, it waits neither for the cheaters nor for the slowest honest member. It costs a fourth connection, and one more certificate per batch. |

One reader in 35 still waits if two honest members lag beside two cheaters.

### The first batch of an opened cascade

A reader has no feeds yet, so it reads that batch from pages. These are the seconds from publication to inbox in the eight cascades that opened
during the rise of the stand-in's [second rehearsal](stand-in.md), before the fourth member:

| Batch after the opening | Tips | Half | 99% | Last |
|---|---|---|---|---|
| First | 13,051 | 0.5 | 2.0 | 3.1 |
| Second | 17,554 | 0.7 | 1.5 | 1.5 |
| Third | 14,990 | 0.6 | 1.3 | 1.3 |

So the first contact adds about one hedge delay to the slowest tips, and nothing to the typical one. Connecting is not on the path: a newsroom waits up to
6 s and then needs three round trips, and the first publications came 13 s or more after their openings. Feeds from the first batch on were rejected on paper. A reader
does not know its bucket's size yet, and four copies of every bucket would take 3 s of the downloads' share of 500 Mbit/s.

## The simulator

For large batches it counts 1 delay from the fourth honest member, and the time to send 2 copies. It omits TCP, the inbox, and the downloads'
load on the other traffic. It has no reader, so no mutation covers the feeds. On real relays, `corrupt_mailbox` alters, repeats, delays and withholds frames.
