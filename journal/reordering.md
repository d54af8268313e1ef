# Links that reorder datagrams

## Problem

A model tester delayed 10% of the datagrams by 5 ms and lost none. At almost no load, tips took up to 42 s instead of 15.
quinn declares a datagram lost once three later ones are acknowledged. The controller took that for congestion, and the parity
window counted each gap as a loss the moment it saw it.

## Options

| Option | Outcome |
|---|---|
| Raise quinn's `packet_threshold` and `time_threshold` | Rejected from quinn's source. Its receiver drops a datagram that is over 128 packet numbers late as a possible duplicate. At a connection's first rate on 1 Gbit/s that is 4.6 ms. The time threshold is a fraction of the round trip, so it covers nothing on a short path. |
| Undo a decrease when a "lost" datagram is acknowledged | Rejected from the source: quinn 0.11 forgets a lost packet, and tells the controller nothing more about it. |
| QUIC packets of 16 kB and more, cut into frames below QUIC | Rejected on paper. It widens the 128 packets and saves CPU time, but without parity 2% loss becomes 20%, and parity is off during congestion. |
| Number frames only during bulk data, and leave a quiet link plain | Built. A keep-alive that was overtaken still counted as a loss and started parity, and a vote just before a burst could still be 128 late. |
| **Number every datagram, and restore the order below QUIC** | Chosen. It also deleted the second source of the loss estimate, which came from quinn's loss detection. |

## Design

The datagrams behind a gap wait until the missing one arrives, parity repairs it, or a timeout passes. QUIC thus sees only real
losses, and keeps its default thresholds.

- **The timeout** is 1.5 times the longest recent lateness, from 30 to 200 ms. The minimum exceeds a parity block's 20 ms. A fixed
  100 ms would delay the votes behind every real loss by that much.
- **A loss** is counted at the timeout, and subtracted if the frame still comes. Without the subtraction, the first lateness of 50 ms
  cost 1% of parity for minutes.
- **Parity frames have no sequence number,** so a lost one delays nothing. They name their block, and may arrive in any order.
- **A repair after the timeout** is still passed on, and lengthens the timeout. At first it was dropped, so a sender that waited for a core lost a round trip.
- **A frame over 2^20 ahead** does not move the window. A model reviewer found that a replay after the 32-bit numbers wrap would otherwise end all ordering.
- **An MTU probe** waits its turn, since it would otherwise move quinn's 128 packets past the waiting datagrams.
- **Reports come later** than before, by the timeout. A burst's repairs then often fell into the next, nearly empty round, and
  looked like congestion: at 2% loss, 3 of 12 test runs had a burst of 1.6 s instead of 0.4. The allowance of a round's last 150 ms now carries over.

## Results

One connection on a paused clock, with the production settings and the emulator in memory. The first rate is 40 MB/s.

| Path | Burst | Datagrams passed on at once | In order |
|---|---|---|---|
| 20 ms, 10% up to 10 ms late | 2 MB | 344 ms | Under 74 ms; 54 without reordering |
| 300 ms, 2% loss | 2 MB | 1,028 ms | Under 500 ms |
| 300 ms, 2% loss, 120 bursts | 4 MB | | Median 418 ms, 0.05% retransmitted, 7.4% parity |
| The same, and 25% up to 20 ms late | 4 MB | | Median 419 ms, 0.05% retransmitted, 7.6% parity |

The tester's experiment, with 21 real relays and a TUN device on a shared machine, gave 16 s with reordering and 17 s without.

**Cost.** Each datagram has 9 more bytes, which is 0.6% of bulk data. The datagrams behind a real loss that parity does not repair
wait 30 ms, and its retransmission comes that much later. A connection can hold 13 MiB instead of 2.

**What remains.** A path that starts to reorder by over 30 ms causes one round of retransmissions before the timeout has grown. On a
lossy path, a new connection's first burst waits for a retransmission if it exceeds the 2.8 MB that get parity without a report.
