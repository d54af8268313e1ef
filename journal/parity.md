# Parity on links that lose datagrams

## Problem

With two members silent, a batch makes about 30 transfers in sequence, and each needs all of three fragments. In datagrams
of 1,500 bytes almost every transfer loses one, and waits a round trip for it. Between machines at 100 tips/s, the slowest
tip took 17.0 s without loss, 26.8 s at 0.2% and 31.8 s at 1%, where 40% of the tips were refused. The link emulator, which
now drops single datagrams of a batch, gives the same picture on one machine: 17.5 and 30.4 s.

All other figures are from one 32-core machine that compilers shared, with the load average beside them. The load alone
moved the slowest tip of a run without loss from 17.5 to 62 s, so compare only runs that were simultaneous.

## Design

[reordering.md](reordering.md) has later changes: every datagram is numbered, only the receiver measures loss, and repaired
datagrams are no longer retransmitted.

Reed-Solomon parity goes below QUIC, in `net/parity`. A block has at most 100 datagrams, because quinn drops one that is
over 128 packet numbers late, and ends after 20 ms.

| Question | Options | Choice |
|---|---|---|
| How much parity? | A prototype sent 21 per 100, and more for short blocks: 17.9 s at 1% loss, for 41% more bytes. | The fewest frames with which a block fails with probability 0.0005, under the measured rate and mean length of bursts. At 1% that is 1 for one datagram and 6 for 100; in bursts of 10 it is 10 and 20. |
| What does a clean link carry? | A header on every datagram costs a copy at each end, and over 10% of a heartbeat. | Plain QUIC. The fixed bit of the first byte tells the two apart. Only MTU probes are always framed, so that the MTU leaves room for a frame. |
| Who measures the loss? | quinn sees a repaired datagram as lost only if an acknowledgement left before the repair, so parity would hide its own cause. ECN marks on repaired datagrams count once per acknowledgement, and fail on paths that clear the bits. Both were rejected on paper. | QUIC's loss detection starts the numbering. From then on the receiver counts the gaps, and reports them in QUIC datagrams, which are authenticated. |
| What does the controller see? | The prototype raised quinn's reordering thresholds, which hides repaired congestion. The sum of detected and repaired bytes counts most losses twice. | quinn's thresholds are unchanged, and the controller takes the larger of the two. The price is a needless retransmission of most repaired datagrams. |
| Frames before authentication | With state for any address, a forged sequence number would report a loss and so cost more than a retransmission. | State exists only for authenticated connections, at most 2 MiB each. A header has a tag under a TLS exporter key. A forged body spoils one block's repair, which QUIC then rejects. |

Three additions to that design came from review and from runs:

- **A peer can lie.** False reports could add 32 parity frames to every datagram, and each tiny parity frame could cost the
  receiver the decoder's fixed setup, a transform of 65,536 points. A link's parity is therefore limited to 1/400 of the
  relay's bandwidth, and its decoding to 32 MB/s. At 1 Gbit/s and 1% loss, the budget covers about 4 MB/s per link. Bursts
  of 10 MB every 1.5 s exhausted it after seven, and then took 0.78 s instead of 0.55.
- **A burst is not congestion.** Ten lost datagrams exceed 3% of any round below 270 datagrams, so the controller would
  have lowered its rate at most bursts. A round may now also lose what earlier ones left of their 3%, up to 64 kB. Only a
  unit test shows this gain by itself.
- **A new connection has no measurement.** Its first transfer waited for a retransmission, which made the first batch 3 s
  slower. The first 2,000 datagrams in batches now get one parity frame per 30. With one per 33, 5 of 10 first bursts of
  1 MB needed a retransmission instead of 9, and none of the second bursts instead of 4.

The copies of control frames are gone, since parity covers votes too.

## Cascade

`scenarios/links/lossy.toml`, shortened to 60 s with the fault at 15 s, one run each. Every tip was saved unless noted.

| Version | Fault | Slowest tip: no loss | 1% | 1% in bursts of 10 | Parity | Load |
|---|---|---|---|---|---|---|
| No parity | `silent` | 17.5 s | 30.4 s | | | 46 to 88 |
| Loss reports never sent, by a bug | `silent` | 21.1 | 32.4, 69% saved | 23.7 | 0 / 2.3 / 10.7% | 35 to 98 |
| Parity after the first loss | `silent` | 19.5 | 24.0 | | 0 / 6.5% | 61 to 88 |
| The same | `stall` | 26.4 | 34.0, 70% saved | | 0 / 6.7% | 88 to 234 |
| The same, simultaneous | `stall` | 27.7 | 31.3 | | 0 / 7.2% | 87 to 173 |
| The same, simultaneous | `silent` | 31.8 | 38.3 | | 0 / 7.2% | 173 to 333 |
| **With parity at the start, simultaneous** | `silent` | **18.0** | **18.0** | | 0.4 / 7.1% | 24 to 65 |
| **The same** | `stall` | **19.1** | **19.4** | | 0.4 / 7.2% | 65 to 108 |
| The same, without a control | `silent` | | | 22.3 | 21% | 8 to 121 |
| The same, without a control | `stall` | | | 20.1 | 22% | 8 to 123 |
| The same, simultaneous | `silent` | 33.4 | 37.7 | | 0.4 / 7.4% | 484 at the start |
| The same, simultaneous with `lossy.toml` | `silent` | 79.4, 80% saved | | 80.1, 83% saved | 0.4 / 25% | 335 at the start |
| The same, simultaneous | `stall` | 61.6 | 72.0 | | 0.4 / 7.8% | 122 to 504 |

The unchanged `lossy.toml` passed twice, with 19.9 s at a load of 61 to 104 and 23.3 s at 121. It failed in
the run at a load of 335, as did the control without loss. At 0.2 tips/s on clean links,
parity took 1.7% of the first minute's bytes, which is that of the new connections. At 1% loss a relay takes about 22% more
CPU time, the emulator included, so a machine that lacks cores suffers more with loss.

At 2% loss, the limit of a working link, the slowest tip took 22.1 s against 20.6 s in the simultaneous control, with 9.8%
of parity, at a load of 145 to 214.

The bug in the second row: quinn refuses to send datagrams if its own receive buffer for them is `None`, and the receiver
ignored that error. `measured_loss_costs_no_round_trip` failed for it.

Bursts remain slower. The likely causes, not measured: a link's first burst has too little parity, a quiet link sees one
only every few minutes, and the emulator's bursts count datagrams, so that one silences a quiet link for seconds.

## One link

`link_benchmark` between two processes in a network namespace, at a load of 65 to 150.

CPU seconds per GB sent and received on a clean link, in bursts of 25 MB, three simultaneous runs. The newer build also has
the per-peer budgets. Both made the same number of `sendmsg` calls, within 1%.

| MTU | Before | After |
|---|---|---|
| 8,028 | 3.57, 3.67, 3.75 | 3.76, 3.72, 4.20 |
| 1,500 | 6.50, 6.05, 6.41 | 5.89, 6.22, 6.45 |

Mean seconds per burst at a round trip of 300 ms, MTU 1,500 and 1 Gbit/s, one run:

| Controller | Loss | 1 MB | First 1 MB | 10 MB |
|---|---|---|---|---|
| Rate | None | 0.39 | 0.39 | 0.64 |
| Rate, no parity | 1% | 0.69 | 0.68 | 1.07 |
| Rate | 1% | 0.41 | 0.38 to 0.66 | 0.79 |
| quinn's BBR | None | 0.57 | 1.85 | 0.61 |
| quinn's BBR | 1% | 0.55 | 1.86 | 0.63 |

Congestion: bursts of 25 MB in both directions through one `tbf` queue of 1 MB at 400 Mbit/s, with a round trip of 200 ms,
MTU 8,028 and a declared 2,400 Mbit/s. Two runs of 1 GB each:

| Version | Seconds per burst | Dropped by the queue | Sent, per byte delivered | Parity |
|---|---|---|---|---|
| No parity | 1.31, 1.28 | 1,121, 1,021 | 1.05 | |
| No parity for 5 s after a congested round | 1.31, 1.31 | 1,063, 1,353 | | |
| The same from the loss that shows the congestion (chosen) | 1.30, 1.29 | 1,094, 1,290 | 1.05 | Under 0.01% |
| The same with quinn's BBR | 2.20, 2.49 | 37,579, 31,985 | 2.3 | Under 0.02% |

**BBR is not used.** It is as fast or faster once it has warmed up on an empty path, but it needs a slow start, and at a
short queue it sends everything twice. The earlier stop of parity gained nothing measurable here. It stays because a round
of 600 ms would otherwise carry up to a third more bytes while the path drops them.

Acknowledgements: a maximum delay of 20 ms instead of 5 saved 2 to 4% of the `sendmsg` calls at a steady 20 MB/s, and none in
bursts of 25 MB. It stays at 5 ms, since the window of a short path covers only 20 ms.

Not measured: any of this between machines, and the cascade's peak.

## Truncated batches

The kernel coalesces received datagrams up to 64 KB, but the socket of an outgoing connection had buffers of 1,472 bytes, so
it lost the rest of such a batch. Both kinds of socket now have full buffers.

## Loss on loaded links

Every run above has 100 tips/s. Near the derived rate, 2% loss broke the bound with two members that only stalled. Counters showed two causes:

- **The budget.** A busy link carries up to 21% of the bandwidth, and needs a tenth of that as parity. It got 0.25%, and sent the rest unprotected.
- **Congestion.** A flood's bursts overflow a downlink. Each honest sender then discarded its estimate and sent no parity for 5 s.

Single runs on 21 two-core machines with emulated links: 200 Mbit/s, 200 ms, MTU 1,500, 2% loss, 320 tips/s for 25 s. The slowest tip is from its receipt.

| Change, cumulative | `stall` | `stall` and `flood` |
|---|---|---|
| The first rate of the next section | 33.7 s | 37.9 s |
| A budget of a fifth of the peer's share | 24.8 s | 33.9 s |
| The estimate outlasts congestion (on one machine, which omits the newsrooms' delay) | | 30.6 s |
| The same flood without loss, at the second row | | 28.8 s |

With packet-level round trips of 100 to 600 ms, one run each of 2faa7cb and 80a2ad9:

| Scenario | Saved | Slowest, from the receipt |
|---|---|---|
| `lossy-at-capacity` | 76%; 100% | 38.2; 26.5 s |
| `lossy-flood` | 55%; 99.88% | 42.5; 29.6 s |

The kept estimate had a price at 6,000 tips/s under `silent`, where the machines' tunnels drop bursts. Parity took 18.8% of the bytes, and the slowest tip
32.6 s from submission. Counting each kept burst as one loss gave 6.7% and 26.8 s. Just before it on the same machines, 2faa7cb gave 1.5% and 33.0 s.
The run with 18.8% was on other machines. The limit on decoding now follows the share too, by arithmetic: no run had loss on a loaded 1 Gbit/s link.

## The first rate

A connection started at a seventh of the bandwidth, and rose only while it used half of that. Three senders thus left half of a joiner's downlink idle, at each of
30 transfers. It now starts at the peer's peak share, on the slower of the two links. `worst-slow-links.toml`, single runs with three relays on each four-core machine:

| Variant | A seventh | A third |
|---|---|---|
| Unchanged | 34.0 s | 30.7 s |
| No junk shards | 32.4 s | 29.1 s |
| An `admission_rate` of 250 | 32.4 s | 30.2 s |
| A router queue of 25 ms, at 320 tips/s, before the changes to parity | 42.8 s | 38.3 s |

### The whole link as the first rate

With two members silent, a join waits only for the fragment of the previous joiner, because the other two senders had the result earlier. That fragment
could use the whole link. The experiment multiplied the result of `compute_initial_rate` by 7, which the controller limits to the link's rate after one round.

Single alternating runs of 40 s on an idle machine, which omits the newsrooms' delay. The MTU is 1,500 on 200 Mbit/s. The slowest tip is from its receipt.

| Mbit/s, tips/s | Delay, ms | Loss | Faults | Router queue, ms | A third | Whole link |
|---|---|---|---|---|---|---|
| 200, 320 | 300 | 2% | `stall` | 500 | 30.0 s, 88% saved | 29.0 s |
| 200, 320 | 300 | 2% | `stall`, `flood` | 500 | 30.1 s, 76% saved | 29.9 s |
| 200, 320 | 50 to 300 | 2% | `stall`, `flood` | 500 | 27.5 s | 25.5 s |
| 200, 320 | 50 to 300 | 2% | `stall`, `flood` | 25 | 32.6 s, 87% saved | 33.2 s, 88% saved |
| 200, 320 | 300 | 2% | `stall`, `flood`, both runs at once | 25 | 41.7 s, 76% saved | 43.7 s, 75% saved |
| 200, 320 | 300 | 2% | `stall`, three runs at once | 25 | 35.4 s, 78% saved | 32.8 s, 85% saved |
| 200, 320 | 50 to 300 | None | None | 25 | 16.6 s | 17.4 s |
| 1,000, 1,500 | 50 to 300 | None | None | 10 | 14.1 s | 10.9 s |
| 1,000, 1,500 | 50 to 300 | None | `silent` | 10 | 17.5 s | 20.9 s |

The two rows with simultaneous runs used a factor of 3. **Not kept:** it gains up to 2 s behind long queues, but was slower in four of six cases behind short ones, where
the gap is widest. The budget allowed no run between machines, whose tunnels drop bursts. Sending only that one fragment at the link's rate might get the gain without the cost.

The queues of 10 ms made parity 31 to 32% of the bytes in all four runs, without any random loss. Their overflows stay under 3% of a round, so they count as bursts.

## The first parity

One frame per 30 datagrams fails for about one block in six at 2% loss. The later groups' links carry almost nothing before their first batch, so they have no
estimate yet, and that batch took 3 to 4 s longer in each of them. A new connection now gets one frame per 12 for its first 2.8 MB. Applying the loss model with 2%
gained as much, but gave short blocks up to 100% of parity. The fixed ratio came after the promise check of b5c738d.

Single runs on one machine. The first three rows have 200 Mbit/s, 300 ms, MTU 1,500, 2% loss and 320 tips/s.

| Case | One frame per 30 | The model with 2% (b5c738d) | One per 12 (chosen) |
|---|---|---|---|
| `stall` | 34.3 s | 30.0 s | |
| `stall`, beside other runs | 35.8 s | 30.2, 31.3 s | 29.8 s |
| `stall` and `flood` | 33.1 s | 30.1 s | |
| Parity in `idle-leader.toml`, without loss | | 10.5% | 1.4% |

Before the changes under "Loss on loaded links", two runs of the last row reached 49 and 50 s. I had shortened their drain timeout to 40 s, so each ended with about
3,300 saved tips undelivered, which the lab counts as lost. With the default timeout, every run above delivered all saved tips.

## What did not close the flood's gap

| Option | Outcome |
|---|---|
| Half the flow control window; a burst of 3.2 s; both | 30.1, 30.2 and 29.4 s against 30.6, with no gain in the median. Not kept. |
| Send slices in order, instead of steps | Simulated: 2 s faster for batches of 16,000 packets, and 2 to 3 s slower in two of four other cases. Not kept. |
| Derive the rate from 65% of the link, instead of 90% | The search with fixed members found 30.6 s instead of 31.7, for 28% less capacity. Not kept. |
| End an epoch's last batch 2.25 s sooner | Rejected on paper: it shrinks that batch's anonymity set, and the sum with transmission still exceeds 30 s on 200 Mbit/s. |
| Charge a peer more for shards that the member discards | Not built. Without junk the flood took 25.6 s instead of 30.6, so this has the most to gain. But honest shards are discarded too, when they are late or their receiver lags. |

With 300 ms on every link the timers and delays alone sum to 29.5 s. Closing the gap needs fewer messages in sequence, a shorter batch wait, or a lower limit on a working link's delay.
