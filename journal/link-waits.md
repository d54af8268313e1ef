# Why batches wait for links

## Problem

Between machines at 3,500 tips/s under `flood` and `stall`, a batch's critical path waited 6.3 s for links that sent half of their bandwidth. The slowest
batches waited 6 to 11 s, just after the flood began. The simulator has no loss and no congestion control, and real relays on a shared machine wait
for cores, so neither could tell whether the transport caused that.

## Method

```sh
cargo test -p qmix-relay --lib measure_pipeline -- --ignored --nocapture
```

The production links of 21 relays run on a paused clock, with the emulator in memory and an MTU of 1,500. The middle group makes the transfers of six batches, between
a handoff from each side. Computing takes a fixed time, and there is no agreement. Bandwidth and bytes are divided by 5. Two members per group send no part of a
batch, and flood as the lab's do. "Ordinary" is 5,300 packets/s with 50 to 300 ms and queues of 500 ms. "Worst" is 3,800 packets/s with 300 ms, 2% loss and queues of 25 ms.

Each figure is the seconds of one group's layers and incoming handoff, until the last honest member has the result. Equal runs differ by about 0.1 s in the mean
and 0.5 s in the slowest batch. Throwaway builds read the variants from the environment.

## Without a flood, the wait is the time to send

| Ordinary links, one run each | Layers | Handoff |
|---|---|---|
| The product | 4.06 | 1.00 |
| A path starts at 0.6 of the link instead of a third, and a handoff at a fifth instead of a seventh | 3.95 | 1.00 |
| A connection holds 100 kB of released messages instead of 512 | 4.05 | 1.00 |
| The same on 2,400 Mbit/s, at a scale of 10 | 3.03 | 0.54 |

A batch is 40 MB, and a last holder sends 6.8 copies of it, which takes 2.3 s of its uplink. The mean over all members and the whole run hides that. I had expected a limit
of one path. On the worst links, loss and the short queue raise the layers from 4.5 to 5.0 s, and 90% of the headers are under 25 ms late. In three of four
other runs the slowest 1% lost a round trip, probably to overflows, since those runs' handoffs were slower too. The "link delay" of over 10 s in the runs between machines is about 35 hops, and includes no retransmission.

## With a flood, the flooders' burst decides

Four flooders may each spend 8 s of their share at once. That fills a downlink for about 3 s, and each overflow costs a round trip. These are the sums of layers and handoff, as the mean of four
runs with different pairs and seeds. In these runs, the flooders' connections always start at the product's rates.

| Variant | Ordinary: mean; slowest batch | Worst: mean; slowest batch |
|---|---|---|
| A burst of 8 s | 5.98; 7.84 | 6.96; 8.38 |
| A burst of 4 s while the share follows the load | 5.54; 7.08 | 6.75; 8.20 |
| The same, with a path's rate and window at 1.7 times its share, and no decrease below that | 5.49; 6.71 | 6.61; 8.00 |

The last row is not kept. With few slices a slower path costs time at every hop, which [slow links showed](parity.md#the-first-rate).

**The shares that follow the load stay.** They had landed without a clear gain. Without them, the layers of nine batches took 5.71 s instead of 4.90 on ordinary links, and the slowest
8.5 s instead of 5.5. On the worst links they took 6.40 s instead of 6.05. Each is one run.

A member also gave the whole share after 6 s without a retired batch. In the simulator under `flood` and `stall` that held for 8 to 22% of the time, so the flooders got more whenever a
batch was late. 6ca0f685 removed that condition. With both changes, the slowest tip of `worst-moving-flood.toml` took 21.0, 19.9 and 21.0 s at three scales, against 20.4, 18.9 and 22.0 s.
The simulator shows no gain from either.

**Both changes are reverted.** They also slow honest peers when the links are overloaded. Under a false bandwidth, tips took 31.6 s instead of
less than 30, which failed `overload_of_links_with_a_false_bandwidth_keeps_90_percent_in_time`. With only the condition restored, it still failed at 31.7 s.
The runs between machines from 67b02fb0 to a6dea7fe had both changes.

| No clear gain under a flood, in one to four runs | Remark |
|---|---|
| A rate that falls below its first only after five congested rounds | |
| Twice the congestion and flow control windows | |
| A rate that never rises above its first | It seemed to gain 1.5 s in the slowest batch, until the flooders' connections were exempt from it. |
| A flow control window that shrinks with the peer's remaining burst | quinn grants an increase at once and collects a decrease later, so a peer could also accumulate credit. |
| A share that depends on useful shards | Rejected on paper. A cheater behaves until it attacks, and the first batches of an attack are the slowest. |

## Parity

- **Decoding.** At 2% loss, 36% of this benchmark's processor time was the library's evaluation of the erasure locator at 65,536 points. A block has at most 132, so `parity/code.rs`
  evaluates only those. The sender also reuses its buffers. Clean links decode nothing, and gain nothing.
- **Huge frames.** Runs between machines had as much parity without a flood as with one. At their MTU of 60,000 a block has about 13 frames, and one loss in a minute added a parity frame to each. The target for a block's
  failure now grows with frames above 9,000 bytes. Six earlier runs without configured loss had 7 to 12% of parity, and a later one 1.9%. But on the same machines at 3,500 tips/s it fell only from 6.3 to 5.1%, so rare loss explains just a part.

## Slow links

Real relays ran `flood` with `stall` on links of 50 to 300 ms, three times with each burst, alternately. By my mistake both networks ran at once on 32 cores without IFMA, at a load
average of 90 to 170, and a batch waited 3 to 4 s for cores. So these runs do not rank the builds.

| Mbit/s; tips/s | Burst | Saved | Slowest from the receipt | From the submission |
|---|---|---|---|---|
| 200; 450 | 8 s | 92 to 97% | 25.3 to 27.3 s | 29.0 to 29.2 s |
| 200; 450 | 4 s | 91 to 100% | 25.2 to 26.6 s | 27.8 to 29.1 s |
| 400; 1,200 | 8 s | 53 to 75% | 30.3 to 32.3 s | 33.9 to 34.5 s |
| 400; 1,200 | 4 s | 73 to 76% | 30.3 to 31.3 s | 32.5 to 33.8 s |

## The rate

The rate table is unchanged. Three rounds of the simulator's search found 22.3 s from the receipt at 450 tips/s on 200 Mbit/s, and 20.0 s at 3,500 on 1,000 Mbit/s. Real relays support
neither: the runs above refused tips, and between machines 67b02fb0 saved 88.8% of 3,500 tips/s, with 29.1 s from the receipt. On the same machines 11ade620 saved 67%. Other
changes lie between those builds. At 5,000 tips/s on 2,400 Mbit/s, two rounds of the search found 18.6 s, but real relays saved 53% and took 41 s, while their hosts took up to 51%.

## What stands in the way

- **The exit group.** In that run it took 8.0 s of a batch's path, against 4.4 and 4.8 s for the others: 3.7 s waiting for links and 1.8 s for cores. Each honest member served 3.5 times the
  bytes of the saved tips to newsrooms, beside its 5.2 copies of each packet. This benchmark has no downloads, and the simulator does not reproduce that wait.
- **Bytes.** Only fewer copies or smaller batches shorten the time to send. A handoff of each slice as it ends could hide up to 0.5 s per handoff, and is not built.
- **Short queues.** Even seven honest members overflow a queue of 25 ms: their handoff took 1.3 s instead of 0.8. A transfer ends before any feedback arrives.
- **Processor time on clean links.** In a profile at 700 tips/s and an MTU of 1,500, the link threads took 11% of all samples, clients included. Copies were a tenth of that, and no other
  function over 2.5%, so I changed nothing there.
