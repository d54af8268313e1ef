# The stand-in

## Question

Does a network of 48 cascades, with two of them open, carry a 50-fold rise to 20,000 tips/s on machines of two cores, through an epoch
change, power cuts and the loss of a site? What breaks first when cover and further load are added? One machine runs at most
84 relays at a useful load.

A full run is expensive, so a quarter of it comes first: `scenarios/scale/stand-in-quarter.toml` has the same load for each cascade. It
shows whether a relay fits such a machine, whether the reserves open in time, and whether the lab's procedure works.

## Design of the run

- One of each group's two faulty members is at the last site. So power cuts there and the loss of that site add no third fault, and no tip is exempt from the deadline.
- Relays and clients have separate machines, since a power cut would otherwise leave tips unchecked.
- Relays state 500 Mbit/s, which gives 1,393 packets/s a cascade, and 66,900 in all.
- A client machine's starvation is judged over the 30 s after a tip's submission. Using the time until its arrival would exclude late tips more often than others.
- The scenario of 0.3 limited a relay to 512 MiB. This one has the documented 4 GiB.

## First quarter (76ed3269)

252 relays ran on 189 virtual machines of two cores, and the clients on 55 such machines and 8 of three cores. Round trips were 100 to 600 ms at packet level.
Eight machines lost power, and the last site was cut off at 155 s.

**It failed, because the load generator was saturated from 40 s on.** 30,755 saved tips had not arrived when the run ended, while some newsrooms were 400 s behind. None was repeated or altered.

| Phase | Seconds | Packets/s accepted | Tips | Saved | Slowest receipt | To the inbox: half / 99% / last | Lost | Late | Cascades with most | Exempt | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| quiet | 0 to 20 | 66 | 1895 | 100.000% | 7.7 | 15.9 / 36.7 / 53.8 | 0 | 42 | 28 in 1, 14 in 0 | 0 | FAILED |
| quiet, healthy client machines | | | 663 | 100.000% | 7.3 | 15.4 / 21.5 / 22.3 | 0 | 0 |  | 0 | passed |
| rise | 20 to 60 | 2948 | 150525 | 100.000% | 9.7 | 20.9 / 141.6 / 360.0 | 0 | 26000 | 4310 in 0, 4050 in 1, 3156 in 2 | 0 | FAILED |
| rise, healthy client machines | | | 5799 | 100.000% | 7.9 | 18.5 / 27.1 / 33.8 | 0 | 30 | 30 in 2 | 0 | FAILED |
| peak | 60 to 150 | 5053 | 450617 | 100.000% | 9.3 | 18.0 / 193.4 / 405.0 | 1593 | 58953 | 7377 in 2, 7057 in 0, 5976 in 3 | 0 | FAILED |
| peak, healthy client machines | | | 78223 | 100.000% | 6.8 | 15.9 / 24.4 / 28.0 | 0 | 0 |  | 0 | passed |
| site lost | 150 to 190 | 5007 | 200404 | 100.000% | 21.8 | 19.6 / 181.7 / 324.7 | 1908 | 26520 | 2725 in 9, 2693 in 2, 2645 in 3 | 0 | FAILED |
| site lost, healthy client machines | | | 31400 | 100.000% | 8.1 | 18.6 / 24.5 / 27.4 | 0 | 0 |  | 0 | passed |
| cover and replies | 190 to 270 | 6287 | 400965 | 87.815% | 83.7 | 30.1 / 219.8 / 283.2 | 5316 | 174078 | 17984 in 7, 17281 in 11, 16954 in 5 | 0 | FAILED |
| 11,250 packets/s | 270 to 330 | 4590 | 383509 | 31.583% | 82.8 | 56.0 / 186.2 / 204.4 | 6240 | 109414 | 16677 in 5, 16055 in 7, 11126 in 3 | 0 | FAILED |
| 13,000 packets/s | 330 to 370 | 4184 | 353156 | 9.363% | 78.6 | 57.8 / 131.8 / 144.9 | 2323 | 30449 | 5211 in 7, 4911 in 5, 3638 in 6 | 0 | FAILED |
| 15,000 packets/s | 370 to 410 | 2592 | 433641 | 34.945% | 72.7 | 57.1 / 85.5 / 104.0 | 13375 | 137935 | 19040 in 7, 17656 in 5, 14667 in 2 | 0 | FAILED |

From 190 s on, no client machine was healthy.

| Seconds of a tip | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| from submission to receipt | 3.0 | 38.3 | 50.7 | 83.7 | 1.7 |
| from receipt to inbox | 17.3 | 56.4 | 187.3 | 402.5 | 8.3 |
| in all | 23.4 | 76.3 | 198.0 | 405.0 | 10.0 |

| Seconds from a batch's first report until an honest member had | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| entry decision | 1.2 | 1.5 | 2.5 | 3.1 | 1.0 |
| entry layers | 4.9 | 8.3 | 11.8 | 14.6 | 2.3 |
| entry certificate | 5.5 | 9.1 | 12.8 | 15.0 | 2.7 |
| middle decision | 7.2 | 10.8 | 14.4 | 16.7 | 3.8 |
| middle layers | 9.9 | 14.0 | 17.4 | 22.4 | 4.1 |
| middle certificate | 10.5 | 14.6 | 17.9 | 22.7 | 4.4 |
| exit decision | 12.1 | 16.5 | 19.6 | 24.4 | 5.6 |
| exit layers | 14.0 | 18.8 | 22.3 | 27.9 | 5.9 |
| exit certificate | 14.8 | 19.6 | 23.1 | 28.3 | 6.2 |

| Share of a relay machine (189 in all) | Mean | 90th percentile | Highest |
|---|---|---|---|
| Relays computing | 24% | 34% | 42% |
| Other work | 20% | 28% | 36% |
| Taken by the host | 13% | 25% | 54% |
| Waiting for the disk | 0% | 1% | 1% |
| Idle | 43% | 68% | 90% |
| Sending, of its relays' bandwidth | 11% | 16% | 38% |

| Critical path of 1461 of 1462 batches, mean s | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| entry | 5.73 | 2.37 | 0.43 | 0.33 | 2.38 | 0.04 | 0.17 | 0.00 |
| middle | 4.82 | 1.73 | 0.52 | 0.31 | 2.18 | 0.00 | 0.05 | 0.03 |
| exit | 4.30 | 1.90 | 0.50 | 0.33 | 1.43 | 0.05 | 0.03 | 0.06 |
| all | 14.85 | 6.00 | 1.45 | 0.98 | 5.99 | 0.09 | 0.25 | 0.09 |
| all, in the slowest tenth of the batches | 21.47 | 6.39 | 1.94 | 1.18 | 11.07 | 0.15 | 0.41 | 0.33 |
| all, in the slowest: batch 60 of cascade 9 | 28.25 | 7.19 | 3.15 | 1.18 | 14.71 | 0.12 | 1.89 | 0.00 |

- **The open set worked.** All 12 cascades were open 17 s after the rise began, and none was replaced in 470 s.
- **The network's own miss** was 30 tips of up to 33.8 s, in the first batches of the cascade whose members flood and stall.
- **Relays waited for a core** for 6.0 of 14.9 s. At 417 tips/s an entry, middle and exit relay used 0.44, 0.23 and 0.50 cores, and the tunnel and kernel 85% more.
  Machines with two relays reached 98%. Three cores for two relays would spread the same cores evenly.
- **The cover broke both sides.** The cascades took 700 packets/s each for 20 s, and then lowered their limits to between 270 and 900. 500,000 pages opened 2.6 million connections for
  377,000 saved packets, since a refused new page never learns the interval and tried again. The starved generator hides how much of this is the network's.
- The checks for replies reported wrong replies, for mailboxes to which their machine had posted none.

## The step (3c18e41c)

`scenarios/reserve/step.toml` on the same machines: 200 pages, and 100 to 5,000 tips/s in 1 s. Every tip was saved, the slowest after 13.0 s. The pages kept the default
interval until the step, and all 12 cascades were open 5.5 s after it began. The generator was saturated again.

| Phase | Seconds | Packets/s accepted | Tips | Saved | Slowest receipt | To the inbox: half / 99% / last | Lost | Late | Cascades with most | Exempt | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| quiet | 0 to 35 | 322 | 3586 | 100.000% | 7.8 | 17.9 / 56.2 / 65.1 | 0 | 217 | 119 in 1, 98 in 0 | 0 | FAILED |
| quiet, healthy client machines | | | 946 | 100.000% | 7.8 | 15.5 / 22.4 / 23.7 | 0 | 0 |  | 0 | passed |
| step | 35 to 80 | 4532 | 222590 | 100.000% | 13.0 | 18.4 / 50.5 / 70.3 | 0 | 13836 | 1697 in 1, 1644 in 0, 1381 in 2 | 0 | FAILED |
| step, healthy client machines | | | 50923 | 100.000% | 4.7 | 17.0 / 21.8 / 24.0 | 0 | 0 |  | 0 | passed |

## The load generator

I had estimated 58% use of the client machines, from the peak's run on machines of eight cores. With two cores, a process shares no certificate and no vector of the wrapping kernel between tips.

| Share of one client machine in the step | % |
|---|---|
| Tunnel, with its kernel workers | 26 |
| Sources' threads | 23 |
| Wrapping, opening and certificates on the computing threads | 19 |
| Newsrooms' threads | 17 |
| Idle | 14 |

| Change | Reason |
|---|---|
| BLS signatures are checked by signing with the relays' known keys | Pairings took about 10% of the machine. The result is the same, since a valid signature is unique. |
| Packets' keys are derived eight at a time, before their bodies exist | One packet costs the kernel as much as eight. The process also cached only 16 cascades' tables, so with 48 it would have rebuilt them for two tips in three. |
| A busy machine that lags by 1 s skips tips and new pages | Its requests otherwise time out and are repeated. A skipped tip counts as refused. |
| Off by default: `unshared_mailboxes` | With 1,000, the newsrooms that get 90% of the tips stay real, and the others share a download for each bucket. That leaves a third of the newsrooms' work, but also of the exits' connections. |
| Rejected: opening fewer cascades | At 50 tips/s the three relays use 0.40 cores, and at 417 use 1.17. So most of their cost is not fixed, and fewer cascades would overload the machines that already decide the tail. |

At 30 tips/s on a busy machine, a tip then took 3.9 ms of the clients' processor time instead of 5.6, in one run each. What remains is spread over TLS, Ed25519 and sealing.
The tunnel and the kernel are over a third of a client machine's work, so the lab cannot halve its cost without changing its traffic.

## The second rehearsal (a6dea7fe)

Does the cheaper generator keep up, and what breaks then? 126 machines of three cores ran two relays each, and 44 such machines the clients. None had AVX-512.

**It failed, but lost nothing.** Through the rise, the peak, the power cuts and the site's loss, all 803,441 tips were saved, and 148 took over 30 s, up to 32.1 s.

| Seconds of a tip | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| from submission to receipt | 2.9 | 16.8 | 31.4 | 45.9 | 3.3 |
| from receipt to inbox | 16.5 | 23.2 | 31.2 | 102.3 | 8.4 |
| in all | 20.4 | 36.4 | 50.4 | 123.2 | 11.7 |
| from publication to inbox | 0.7 | 1.5 | 3.4 | 79.1 | 0.3 |

| Seconds from a batch's first report until an honest member had | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| entry decision | 1.1 | 1.3 | 2.5 | 5.6 | 0.9 |
| entry layers | 5.1 | 8.2 | 12.0 | 19.1 | 2.4 |
| entry certificate | 5.6 | 8.8 | 12.7 | 19.3 | 2.7 |
| middle decision | 7.1 | 10.6 | 14.7 | 20.9 | 3.8 |
| middle layers | 9.5 | 14.1 | 19.9 | 27.3 | 4.1 |
| middle certificate | 10.0 | 14.7 | 20.9 | 27.6 | 4.5 |
| exit decision | 11.6 | 16.6 | 22.6 | 29.1 | 5.6 |
| exit layers | 14.2 | 20.5 | 27.5 | 32.2 | 6.0 |
| exit certificate | 15.1 | 21.5 | 29.1 | 33.4 | 6.3 |

The limits are for the median, with instant machines and unlimited bandwidth. That of a batch is the link delay on its measured critical path. A receipt takes 4 delays, whose mean is 326 ms, and a tip waits for half of the batch interval of 3.5 s. A source adds 6 such delays, and a newsroom 1.

| Share of a relay machine (126 in all) | Mean | 90th percentile | Highest |
|---|---|---|---|
| Relays computing | 27% | 37% | 43% |
| Other work | 18% | 26% | 30% |
| Taken by the host | 4% | 9% | 25% |
| Waiting for the disk | 0% | 1% | 1% |
| Idle | 50% | 79% | 91% |
| Sending, of its relays' bandwidth | 14% | 21% | 35% |

| Critical path of 1253 of 1253 batches, mean s | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| entry | 5.57 | 2.25 | 0.39 | 0.47 | 2.30 | 0.02 | 0.13 | 0.01 |
| middle | 4.40 | 1.74 | 0.49 | 0.49 | 1.60 | 0.00 | 0.04 | 0.05 |
| exit | 5.56 | 1.90 | 0.59 | 0.52 | 2.20 | 0.07 | 0.04 | 0.23 |
| all | 15.53 | 5.89 | 1.47 | 1.49 | 6.09 | 0.10 | 0.21 | 0.29 |
| all, in the slowest tenth of the batches | 24.99 | 6.23 | 1.95 | 1.74 | 14.07 | 0.25 | 0.35 | 0.40 |
| all, in the slowest: batch 4 of cascade 10 | 33.28 | 7.63 | 1.77 | 2.84 | 19.73 | 0.69 | 0.62 | 0.00 |

| Phase | Seconds | Packets/s accepted | Tips | Saved | Slowest receipt | To the inbox: half / 99% / last | Lost | Late | Cascades with most | Exempt | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| quiet | 0 to 20 | 71 | 1895 | 100.000% | 7.6 | 15.2 / 20.1 / 21.8 | 0 | 0 |  | 0 | passed |
| rise | 20 to 60 | 3096 | 150525 | 100.000% | 8.8 | 18.1 / 28.0 / 32.1 | 0 | 129 | 109 in 1, 20 in 8 | 0 | FAILED |
| peak | 60 to 150 | 5135 | 450617 | 100.000% | 7.9 | 16.1 / 25.1 / 30.8 | 0 | 12 | 12 in 2 | 0 | FAILED |
| peak, healthy client machines | | | 446850 | 100.000% | 7.9 | 16.1 / 25.1 / 30.8 | 0 | 12 | 12 in 2 | 0 | FAILED |
| site lost | 150 to 190 | 5084 | 200404 | 100.000% | 10.5 | 17.4 / 25.1 / 31.9 | 0 | 7 | 7 in 8 | 0 | FAILED |
| site lost, healthy client machines | | | 189813 | 100.000% | 10.5 | 17.4 / 25.1 / 29.3 | 0 | 0 |  | 0 | passed |
| cover and replies | 190 to 270 | 7541 | 400965 | 99.874% | 21.0 | 20.3 / 34.1 / 47.2 | 0 | 9386 | 5892 in 10, 1323 in 0, 850 in 11 | 0 | FAILED |
| cover and replies, healthy client machines | | | 348133 | 100.000% | 11.0 | 20.2 / 33.4 / 43.6 | 0 | 6587 | 4971 in 10, 814 in 0, 598 in 11 | 0 | FAILED |
| 11,250 packets/s | 270 to 330 | 9677 | 383509 | 97.528% | 35.7 | 24.0 / 44.1 / 123.2 | 0 | 76835 | 10445 in 11, 9902 in 8, 7746 in 7 | 0 | FAILED |
| 11,250 packets/s, healthy client machines | | | 124891 | 100.000% | 8.6 | 21.4 / 33.1 / 38.9 | 0 | 4936 | 2781 in 8, 2084 in 10, 52 in 0 | 0 | FAILED |
| 13,000 packets/s | 330 to 370 | 6301 | 353156 | 51.581% | 45.9 | 37.2 / 91.5 / 117.6 | 0 | 144158 | 20015 in 5, 16561 in 4, 15925 in 7 | 0 | FAILED |
| 13,000 packets/s, healthy client machines | | | 0 | 0.000% | 0.0 | 0.0 / 0.0 / 0.0 | 0 | 0 |  | 0 | FAILED |
| 15,000 packets/s | 370 to 410 | 5198 | 433641 | 35.467% | 45.5 | 36.4 / 59.2 / 79.5 | 0 | 120490 | 14527 in 7, 14480 in 2, 12990 in 3 | 0 | FAILED |
| 15,000 packets/s, healthy client machines | | | 0 | 0.000% | 0.0 | 0.0 / 0.0 / 0.0 | 0 | 0 |  | 0 | FAILED |

- **The relays' processors break first.** The slowest tenth of the batches waited 14 s for a core, although the hosts took little. These machines
  carry about 750 packets/s per cascade, and 500 Mbit/s lets a cascade admit 1,393. The open set follows that rate, so only 10 cascades were open when the cover began.
  The relays should state less, or have more cores.
- **The generator saturates from about 9,500 packets/s,** and then runs out of descriptors. So the last two phases do not show whether the network keeps its throughput.
- **The rise has no margin.** Of its 129 late tips, 109 were in one of the two cascades that carried it until the reserves opened.

`reserve/epoch-change.toml` ran on the same machines. All 177,533 tips were saved, but **355 took over 30 s**, up to 34.2 s, and 316 of them were in cascade 0.

## The third rehearsal

Do the [steeper opening](steep-rise.md) and the new order of mixing jobs remove the late tips of the rise and the peak, at the full run's slope? Does the generator now keep its newsrooms
healthy past the network's limit? The machines are those of the second rehearsal, with two more for clients and a larger one for the busiest source.

## The full run

The third rehearsal passed, and nothing broke at its share of 60,000 packets/s. Does the same hold with 48 cascades, where 46 open at once, each newsroom reads 48 cascades, and
some of 504 machines are far slower than the rest? What breaks at 100,000 packets/s, which is past the admitted rate? All phases now have real sources.
