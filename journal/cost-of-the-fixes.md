# What the fixes of 0.4 cost

Release 0.3 against 0.4, in three alternating runs each on an otherwise idle machine with 32 EPYC cores. Two lab scenarios ran
side by side for 60 s, with delays of 50 to 300 ms, 1,000 Mbit/s, an MTU of 1,500 and 400 mailboxes. Every tip was saved and arrived once.

| | 0.3 | 0.4 |
|---|---|---|
| 1 tip/s: the busiest member's egress per tip | 2.65 MB | 3.70 to 3.96 MB |
| Relay CPU time per tip | 3.6 s | 4.7 to 5.0 s |
| Slowest tip, from its receipt | 11.0 to 11.4 s | 9.3 to 9.5 s |
| 1,000 tips/s, two members of each group killed: egress per tip | 19.3 to 19.4 KB | 17.1 to 17.2 KB |
| Relay CPU time per tip | 16.1 ms | 13.8 to 14.1 ms |
| Slowest tip, from its receipt | 17.1 to 17.3 s | 17.6 to 18.3 s |

Batches are now 3.5 s apart at every load, so a quiet cascade has more cover and a busy one less.
