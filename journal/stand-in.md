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

**It passed (d4dddc27), and nothing broke.** Up to 15,000 packets/s the network refused nothing, and the slowest tip took 24.3 s. The rows that say FAILED lack only tips that the generator skipped.
These machines had IFMA and the last ones did not, so the run does not separate the changes' gain from the machines'. The last two phases had a search timeout of 8 s, which no source reached, and which is removed.

The tips and batches that began from 20 to 190 s:

| Seconds of a tip | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| from submission to receipt | 2.3 | 3.4 | 4.6 | 8.6 | 1.7 |
| from receipt to inbox | 10.1 | 12.8 | 15.1 | 19.7 | 7.9 |
| in all | 12.6 | 15.5 | 18.1 | 22.8 | 9.6 |
| from publication to inbox | 0.5 | 0.8 | 1.3 | 4.0 | 0.2 |

| Seconds from a batch's first report until an honest member had | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| entry decision | 1.0 | 1.2 | 2.4 | 3.4 | 0.9 |
| entry layers | 3.0 | 4.0 | 5.1 | 6.2 | 2.1 |
| entry certificate | 3.5 | 4.5 | 5.5 | 6.5 | 2.5 |
| middle decision | 4.9 | 6.0 | 7.0 | 7.7 | 3.5 |
| middle layers | 5.4 | 7.1 | 8.3 | 9.6 | 3.8 |
| middle certificate | 5.9 | 7.5 | 8.7 | 9.8 | 4.2 |
| exit decision | 7.4 | 9.0 | 10.2 | 11.7 | 5.3 |
| exit layers | 8.1 | 10.2 | 11.7 | 14.2 | 5.7 |
| exit certificate | 8.6 | 10.7 | 12.3 | 15.0 | 6.0 |

The limits are for the median, with instant machines and unlimited bandwidth. That of a batch is the link delay on its measured critical path. A receipt takes 4 delays, whose mean is 171 ms, and a tip waits for half of the batch interval of 3.5 s. A source adds 6 such delays, and a newsroom 1.

| Share of a relay machine (126 in all) | Mean | 90th percentile | Highest |
|---|---|---|---|
| Relays computing | 18% | 24% | 29% |
| Other work | 14% | 17% | 22% |
| Taken by the host | 12% | 23% | 44% |
| Waiting for the disk | 1% | 2% | 3% |
| Idle | 55% | 70% | 74% |
| Sending, of its relays' bandwidth | 15% | 21% | 39% |

| Critical path of 564 of 564 batches, mean s | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| entry | 3.28 | 2.25 | 0.40 | 0.11 | 0.37 | 0.02 | 0.13 | 0.01 |
| middle | 2.48 | 1.66 | 0.41 | 0.10 | 0.24 | 0.01 | 0.04 | 0.03 |
| exit | 2.83 | 1.79 | 0.51 | 0.11 | 0.35 | 0.04 | 0.03 | 0.00 |
| all | 8.60 | 5.70 | 1.32 | 0.33 | 0.96 | 0.06 | 0.20 | 0.03 |
| all, in the slowest tenth of the batches | 11.45 | 6.77 | 2.16 | 0.36 | 1.73 | 0.11 | 0.29 | 0.02 |
| all, in the slowest: batch 12 of cascade 2 | 14.95 | 6.50 | 3.88 | 0.58 | 3.83 | 0.03 | 0.13 | 0.00 |

The slowest member was relay-1-0-4, on machine 91. It held each batch for 0.71 s, and the median member for 0.14 s: 0.27 s for its links, 0.03 s computing, 0.41 s for a core and 0.01 s for its disk. Its host took 44% of the machine's processor time.

| Phase | Seconds | Packets/s offered / saved / refused / skipped by the generator | Entry groups accepted | Tips | Saved | Slowest receipt | To the inbox: half / 99% / last | Lost | Late | Cascades with most | Exempt | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| quiet | 0 to 20 | 403 / 403 / 0 / 0 | 276 | 8058 | 100.000% | 7.7 | 14.8 / 19.6 / 24.3 | 0 | 0 |  | 0 | passed |
| quiet, healthy client machines | | | | 6896 | 100.000% | 7.7 | 14.8 / 19.4 / 22.6 | 0 | 0 |  | 0 | passed |
| rise | 20 to 60 | 4716 / 4716 / 0 / 4 | 4286 | 188786 | 99.920% | 8.6 | 13.4 / 19.5 / 22.8 | 0 | 0 |  | 0 | passed |
| rise, healthy client machines | | | | 134746 | 100.000% | 8.6 | 13.4 / 19.5 / 22.8 | 0 | 0 |  | 0 | passed |
| peak | 60 to 150 | 5008 / 5008 / 0 / 0 | 5091 | 450697 | 100.000% | 6.8 | 12.0 / 17.7 / 21.3 | 0 | 0 |  | 0 | passed |
| peak, healthy client machines | | | | 345281 | 100.000% | 6.6 | 11.9 / 17.6 / 21.2 | 0 | 0 |  | 0 | passed |
| site lost | 150 to 190 | 5013 / 5013 / 0 / 0 | 4994 | 200514 | 100.000% | 5.8 | 13.0 / 16.4 / 18.7 | 0 | 0 |  | 0 | passed |
| site lost, healthy client machines | | | | 164190 | 100.000% | 5.7 | 13.0 / 16.4 / 18.7 | 0 | 0 |  | 0 | passed |
| cover and replies | 190 to 270 | 8099 / 8099 / 0 / 0 | 7600 | 400772 | 100.000% | 7.6 | 13.8 / 18.1 / 22.3 | 0 | 0 |  | 0 | passed |
| cover and replies, healthy client machines | | | | 313270 | 100.000% | 7.6 | 13.8 / 18.1 / 22.3 | 0 | 0 |  | 0 | passed |
| 11,250 packets/s | 270 to 330 | 10573 / 10573 / 0 / 125 | 9980 | 383586 | 98.915% | 7.1 | 13.9 / 17.9 / 21.7 | 0 | 0 |  | 0 | FAILED |
| 11,250 packets/s, healthy client machines | | | | 344661 | 99.454% | 7.1 | 13.9 / 17.9 / 21.7 | 0 | 0 |  | 0 | FAILED |
| 13,000 packets/s, lighter sources | 330 to 370 | 12303 / 12303 / 0 / 325 | 11854 | 353235 | 97.420% | 5.9 | 14.5 / 18.5 / 21.9 | 0 | 0 |  | 0 | FAILED |
| 13,000 packets/s, healthy client machines | | | | 325767 | 97.705% | 5.9 | 14.5 / 18.5 / 21.9 | 0 | 0 |  | 0 | FAILED |
| 15,000 packets/s, lighter sources | 370 to 410 | 14723 / 14723 / 0 / 285 | 14149 | 433476 | 98.121% | 5.9 | 14.8 / 18.7 / 21.4 | 0 | 0 |  | 0 | FAILED |
| 15,000 packets/s, healthy client machines | | | | 389979 | 98.134% | 5.9 | 14.8 / 18.6 / 21.4 | 0 | 0 |  | 0 | FAILED |

![The third rehearsal](images/stand-in-third-rehearsal.png)

## The full run

The third rehearsal passed, and nothing broke at its share of 60,000 packets/s. Does the same hold with 48 cascades, where 46 open at once, each newsroom reads 48 cascades, and
some of 504 machines are far slower than the rest? What breaks at 100,000 packets/s, which is past the admitted rate? All phases now have real sources.

Only 500 machines were available. 336 of four cores ran three relays each, which is 1.33 cores a relay instead of the rehearsal's 1.5. The clients had 155 of four cores, 8 of six and one of eight.
The 77 that were checked had IFMA. 19 machines lost power at 108 s and were back at 119 s, and the last site's 48 were cut off at 156 s. The build was 10a4121f.

**It failed the deadline, and lost nothing.** Of the 3,214,701 tips up to the site's loss, 99.99% were saved, and 1,982 (0.06%) took over 30 s, up to 36.6 s. The generator had skipped the unsaved ones.
Of all 11.6 million saved tips, none was lost, repeated or altered. [The plot](../docs/images/stand-in.png) is in the manual.

The tips and batches that began from 20 to 190 s:

| Seconds of a tip | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| from submission to receipt | 2.3 | 3.4 | 4.8 | 20.9 | 1.7 |
| from receipt to inbox | 10.4 | 13.3 | 17.1 | 28.8 | 7.7 |
| in all | 12.9 | 16.1 | 20.2 | 36.6 | 9.4 |
| from publication to inbox | 0.5 | 0.7 | 1.2 | 10.2 | 0.2 |

| Seconds from a batch's first report until an honest member had | Half | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| entry decision | 1.1 | 1.3 | 2.6 | 10.5 | 0.9 |
| entry layers | 3.1 | 4.1 | 6.8 | 17.0 | 2.1 |
| entry certificate | 3.6 | 4.6 | 7.5 | 17.3 | 2.5 |
| middle decision | 5.0 | 6.3 | 9.1 | 19.4 | 3.5 |
| middle layers | 5.8 | 7.5 | 10.4 | 22.1 | 3.8 |
| middle certificate | 6.3 | 8.0 | 11.0 | 22.3 | 4.2 |
| exit decision | 7.8 | 9.6 | 13.1 | 23.9 | 5.2 |
| exit layers | 8.4 | 10.8 | 13.8 | 25.1 | 5.4 |
| exit certificate | 9.1 | 11.4 | 14.8 | 25.4 | 5.8 |

The limits are for the median, with instant machines and unlimited bandwidth. That of a batch is the link delay on its measured critical path. A receipt takes 4 delays, whose mean is 170 ms, and a tip waits for half of the batch interval of 3.5 s. A source adds 6 such delays, and a newsroom 1.

| Share of a relay machine (336 in all) | Mean | 90th percentile | Highest |
|---|---|---|---|
| Relays computing | 20% | 25% | 29% |
| Other work | 16% | 20% | 26% |
| Taken by the host | 14% | 28% | 55% |
| Waiting for the disk | 1% | 2% | 3% |
| Idle | 48% | 61% | 74% |
| Sending, of its relays' bandwidth | 15% | 20% | 31% |

| Critical path of 2204 of 2204 batches, mean s | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| entry | 3.40 | 2.25 | 0.48 | 0.10 | 0.38 | 0.03 | 0.14 | 0.01 |
| middle | 2.64 | 1.54 | 0.54 | 0.09 | 0.39 | 0.01 | 0.04 | 0.03 |
| exit | 3.04 | 1.74 | 0.60 | 0.11 | 0.40 | 0.04 | 0.04 | 0.12 |
| all | 9.08 | 5.53 | 1.63 | 0.30 | 1.18 | 0.07 | 0.22 | 0.16 |
| all, in the slowest tenth of the batches | 13.17 | 6.75 | 3.04 | 0.34 | 2.56 | 0.11 | 0.36 | 0.01 |
| all, in the slowest: batch 46 of cascade 2 | 25.41 | 7.11 | 8.27 | 0.43 | 9.26 | 0.28 | 0.05 | 0.00 |

The slowest member was relay-2-0-3, on machine 242. It held each batch for 2.48 s, and the median member for 0.15 s: 0.84 s for its links, 0.05 s computing, 1.56 s for a core and 0.03 s for its disk. Its host took 43% of the machine's processor time.

| Phase | Seconds | Packets/s offered / saved / refused / skipped by the generator | Entry groups accepted | Tips | Saved | Slowest receipt | To the inbox: half / 99% / last | Lost | Late | Cascades with most | Exempt | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| quiet | 0 to 20 | 403 / 403 / 0 / 0 | 289 | 8058 | 100.000% | 7.7 | 15.3 / 20.2 / 33.0 | 0 | 6 | 6 in 1 | 0 | FAILED |
| quiet, healthy client machines | | | | 7521 | 100.000% | 7.7 | 15.3 / 20.0 / 22.0 | 0 | 0 |  | 0 | passed |
| rise | 20 to 60 | 15121 / 15121 / 0 / 3 | 12925 | 604936 | 99.983% | 11.9 | 13.7 / 21.9 / 31.4 | 0 | 10 | 10 in 2 | 0 | FAILED |
| rise, healthy client machines | | | | 493939 | 100.000% | 11.9 | 13.7 / 21.8 / 31.4 | 0 | 7 | 7 in 2 | 0 | FAILED |
| peak | 60 to 150 | 20011 / 20011 / 0 / 1 | 20318 | 1801076 | 99.995% | 14.0 | 12.3 / 19.4 / 36.6 | 0 | 708 | 706 in 2, 2 in 3 | 0 | FAILED |
| peak, healthy client machines | | | | 1517761 | 100.000% | 14.0 | 12.3 / 19.4 / 36.6 | 0 | 587 | 586 in 2, 1 in 3 | 0 | FAILED |
| site lost | 150 to 190 | 20016 / 20016 / 0 / 0 | 20004 | 800631 | 100.000% | 20.9 | 13.5 / 19.5 / 33.3 | 0 | 1258 | 1256 in 2, 1 in 15, 1 in 22 | 0 | FAILED |
| site lost, healthy client machines | | | | 623446 | 100.000% | 20.9 | 13.5 / 19.5 / 33.3 | 0 | 1012 | 1011 in 2, 1 in 22 | 0 | FAILED |
| cover and replies | 190 to 270 | 32369 / 32368 / 1 / 0 | 30830 | 1600810 | 100.000% | 17.6 | 14.6 / 27.4 / 35.5 | 0 | 4346 | 1957 in 46, 1125 in 23, 625 in 47 | 0 | FAILED |
| cover and replies, healthy client machines | | | | 1331068 | 100.000% | 17.6 | 14.6 / 27.2 / 35.5 | 0 | 3449 | 1571 in 46, 887 in 23, 484 in 47 | 0 | FAILED |
| 45,000 packets/s | 270 to 330 | 42058 / 42058 / 0 / 686 | 40319 | 1531659 | 98.393% | 16.6 | 15.4 / 31.4 / 50.0 | 0 | 18580 | 8842 in 16, 4226 in 3, 3211 in 0 | 0 | FAILED |
| 45,000 packets/s, healthy client machines | | | | 1238574 | 99.829% | 16.6 | 15.4 / 31.3 / 49.8 | 0 | 15127 | 7097 in 16, 3433 in 3, 2667 in 0 | 0 | FAILED |
| 52,000 packets/s | 330 to 370 | 49415 / 49415 / 0 / 1139 | 48023 | 1415786 | 97.757% | 15.6 | 16.4 / 25.7 / 37.5 | 0 | 2864 | 2303 in 2, 328 in 3, 147 in 16 | 0 | FAILED |
| 52,000 packets/s, healthy client machines | | | | 1234346 | 99.027% | 15.6 | 16.3 / 25.6 / 37.5 | 0 | 2519 | 2065 in 2, 250 in 3, 139 in 16 | 0 | FAILED |
| 60,000 packets/s | 370 to 410 | 58725 / 58723 / 2 / 1354 | 57894 | 1734833 | 97.771% | 24.0 | 18.1 / 31.9 / 50.2 | 0 | 33096 | 8503 in 40, 5709 in 6, 5020 in 27 | 0 | FAILED |
| 60,000 packets/s, healthy client machines | | | | 1430478 | 98.676% | 24.0 | 18.0 / 31.8 / 50.2 | 0 | 27078 | 7249 in 40, 4571 in 6, 4198 in 27 | 0 | FAILED |
| 100,000 packets/s | 410 to 450 | 70749 / 62699 / 8050 / 29644 | 53759 | 3333117 | 66.750% | 31.2 | 25.1 / 43.8 / 57.3 | 0 | 560681 | 22992 in 2, 22417 in 15, 21163 in 36 | 0 | FAILED |
| 100,000 packets/s, healthy client machines | | | | 2641732 | 69.149% | 30.9 | 25.1 / 43.8 / 57.3 | 0 | 458679 | 18990 in 2, 18539 in 15, 17462 in 36 | 0 | FAILED |

### Why the last were last

| Phase | Late tips | Cause |
|---|---|---|
| Quiet | 6 | One newsroom's download took 12.8 s, on a client machine whose host took up to 70%. |
| Rise | 10 | One batch of the flooded cascade 2. The two cascades that met the rise had none, and all 48 were listed after 8.5 s. |
| Peak and site lost | 1,966 | 1,962 were in cascade 2, and submitted at 139 to 154 s, before the cut. Its honest entry member's machine lost 43% to its host. None took 30 s from its receipt. |
| Cover and replies | 4,346 | Cascades 47 and 23 had machines that lost 45 and 35%. **Cascade 46's decision of 13 s is unexplained**, and 175 of its tips took over 30 s from the receipt. Both 46 and 47 were late before the cover began. |
| 45,000 packets/s | 18,580 | Cascade 16 had a machine that lost 55%, and kept admitting for 30 s. Cascades 3, 0 and 2 shared the machine above. About 9,600 took over 30 s from the receipt. |
| 60,000 packets/s | 33,096 | 30 cascades had late tips, and downloads took about 1 s. The relays' processors are the limit. |
| 100,000 packets/s | 560,681 | Gateways refused about 500,000 requests a second, and up to 10 cascades were closed at once. The entry groups accepted 45,000 to 51,000 packets/s, which is 75 to 85% of the step before. |

Every cascade changed its epoch between 40 and 190 s. No tip that met the power cuts was late. The generator did not have twice the processor time that it needed: it skipped 2% from 45,000 packets/s on.

## What stands in the way

The median is 12.9 s against a limit of 9.4, and 5.5 s of a batch's 9.1 are link delays. What remains is the tail.

- **A group with two faulty members needs its slowest honest machine.** Among 336 machines, some always lose half of their processor. The slowest batch waited 9.3 s for a core and 8.3 s for links, against means of 1.2 and 1.6 s.
  That the same starved machine delayed its links is inferred.
- **The controller does not see a slow agreement.** It counts 1 s for it, while the late cascades' decisions took 7 to 16 s. It also aims at 30 s from the receipt. Cascade 2 still took 372 of its 417 tips/s until 155 s.
  Measuring that stage is the next change. It came too late to be rehearsed.
- **A refusal costs a TLS handshake, and a refused source retries.** Two kinds of backoff [were rejected](steep-rise.md). Gateways would have to tell a source when to return.
