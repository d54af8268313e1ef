# Packets and hedges at a gateway

## Problem

On the test machines all traffic passes one tunnel thread, which a small packet costs about 36 µs. Five gateways saturated near
5,700 tips/s while the later groups had room at 8,500. Every tip needs its own TLS connection, or a gateway could link tips.

## Method

This kernel has no netem. A throwaway script joined two network namespaces with TUN devices, delayed each TCP connection by a round
trip of 100 to 600 ms, and logged every packet. One namespace ran a real entry group, and the other `run-machine` with 150 tips/s for
40 s. Each figure is one run of 6,041 tips, at load averages of 25 to 350. Packet counts hardly depend on that; latencies do.

## Packets

| | Packets of one tip at an MTU of 60,000, with the source's in bold |
|---|---|
| 0.2: 12 | **SYN**, SYN-ACK, **ACK**, **ClientHello**, ACK, flight, **ACK**, **Finished**, **post**, ACK, receipt, **RST** |
| Now: 8 | **SYN**, SYN-ACK, **ClientHello**, flight, **Finished with the post**, ACK, receipt, **RST** |

| Change | Packet that disappears |
|---|---|
| The source turns `TCP_QUICKACK` off before it connects | The TCP handshake's ACK |
| The source turns it off again before the ClientHello | The ACK of the flight, if the post follows within 40 ms. It does for 93% of the lab's tips. A source that first syncs its outbox may take longer. |
| The listener turns it off | The ACK of the ClientHello |
| The source holds `Finished` until its first request | `Finished`, and for 4% of the tips also its ACK. This one works on every system and through Tor. |

The four were built together; the table attributes packets from the traces. At an MTU of 1,500 a tip went from 15 to 17 packets
to 11, with one group's keys in the health answer. Three groups' keys add a segment. Format 2 with three groups takes 6.5 KB per tip under `silent`.

Eight is the minimum for TLS over TCP. The post's ACK cannot wait for the receipt, which takes longer than the retransmission timeout.
Session tickets were off already, and the close was already one reset.

| Rejected on paper | Why |
|---|---|
| TCP Fast Open: a round trip and about one packet less | Its cookie links a source's connections. Without a cookie, a forged SYN makes the gateway sign and send 3 KB. It also needs a sysctl. |
| QUIC: 5 or 6 packets | Tor carries no UDP, so there would be two protocols, and sources would differ by their choice. |
| `TCP_CORK` for `Finished` | Only Linux has it, and it expires after 200 ms. |

## Hedges

A source connected to two more members at 3.2 s and posted at 4.2 s. At 5,000 tips/s between machines, 39% of the receipts took over
3.2 s and 22% over 3.6 s (`source-client.md`), while 6% needed the hedge. The hedge now starts at 3.7 s and posts as soon as it is
connected, which deletes a timer.

| Two silent gateways, per tip at the honest ones | Connections | Posts | Packets | Receipt: p50 / p99 / max |
|---|---|---|---|---|
| 0.2 | 1.24 | 1.06 | 13.8 | 2.6 / 6.1 / 8.1 s |
| Coalescing | 1.24 | 1.05 | 9.4 | 2.7 / 6.1 / 6.8 s |
| And the hedge at 3.7 s | 1.17 | 1.06 | 9.0 | 2.7 / 6.6 / 9.1 s |
| And exact suspects | 1.15 | 1.05 | 8.9 | 2.6 / 6.5 / 7.2 s |
| The same with format 2 and three groups | 1.14 | 1.05 | 8.8 | 2.6 / 6.6 / 7.2 s |
| No fault: 0.2; now | 1.03; 1.00 | 1.00 | 12.2; 8.1 | 2.2 / 3.3 / 3.9; 2.2 / 3.2 / 3.4 s |

The later hedge costs 0.4 s at the p99. Its gain is small here, because few receipts of an unloaded group take over 3.2 s. It should be
larger near saturation, where needless hedges made receipts slower still; that was not measured. The calculated worst case stays: the
packet reaches an honest gateway after 5.2 s.

I traced the maximums of 8 and 9 s to a bug by reading the code. After one cheater's refusal, the honest member that was asked next counted as a second suspect if the health
hedge fell within its handshake. With f suspects the source trusts its gateway for 4 s, and that could be the other cheater. Now
only a member that had the whole 1.5 s is a suspect.

An epoch change under `stall` added half a connection per tip for 2 s, and its slowest receipt took 4.8 s. I had expected a storm of inclusion queries.

| Rejected on paper | Why |
|---|---|
| A hedge time from the gateway's measured round trip | It helps sources near their gateway. The slowest tip has a distant one, and a cheater can feign that. |
| Restart the health hedge after each refusal | It saves up to 0.35 packets per tip, and gives two cheaters 1.5 s more. |
| Remember silent gateways between tips | A gateway could mark a source with that memory, and the lab's shared client would gain what no real source does. |
| An early "accepted" from the gateway | A cheater sends it too. |

## CPU

`gateway_benchmark --rate 2000`, in three alternating runs at load averages of 120 to 240, without format 2's signature:
403, 371 and 320 µs per connection in 0.2, and 391, 336 and 278 µs now. The drift between runs exceeds the difference.

The profile is flat. The kernel takes 35%, of which a quarter is context switches, the handshake's three curve operations 13%, and copying
and zeroing 5%. At 10,000 tips/s each of five gateways spends 0.7 of a core, so I stopped there.

## Gateways in the other groups: a design, not built

By arithmetic, 8.8 packets at 36 µs take 63% of the tunnel thread of each of five gateways at 10,000 tips/s. The links between relays
need the rest and more, so the limit should move from 5,700 to between 7,500 and 8,500 tips/s.

| Option | Work | Effect at 10,000 tips/s with two faulty members per group |
|---|---|---|
| **Forwarding.** Any of the 21 members terminates TLS. It sends the packets of each 50 ms to its nearest entry member in one frame, and returns the receipts. | A request and a response message, the entry's health relayed to 14 members, stamps and admission per forwarder | 21% of the thread at each of 15 gateways. A round trip of at least 100 ms more. An entry member receives the same bytes in a few large datagrams. |
| **21 lanes** that the entry group certifies | Lane indexes in reports, receipts and stored records, a new format of each, and links from the exit group to the entry | The same 21%, and an entry member no longer sends its lane six times. Three times the blocks, at 5 ms each for every entry member: 0.3 of a core instead of 0.1. |

Both weaken the bounds that count faulty gateways. Up to 6 of the 21 cheat, so a source must hedge to 7 members instead of 3, unless it
draws all of a tip's gateways from one group. It should do that. With 21 lanes, flooding lanes still take 2/7 of the capacity. With
forwarding, a faulty forwarder and a faulty entry member are independent, so a hedge needs five disjoint pairs. That favours the lanes, which
I estimate at several days, most of them for the stored formats and the simulator. Another cascade gives the same capacity today.
