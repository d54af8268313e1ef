# The processor time of links

## Problem

At 1,000 tips/s and an MTU of 1,500, the link threads of 0.4 took 27% of a relay's processor time, 153 µs per tip and relay. That is
`perf record -e cpu-clock` over one cascade with two silent members per group, on a 32-core virtual machine that compilers shared.
All figures here are from that machine, so trust only their ratios.

| Part of the link threads | Share |
|---|---|
| Wake-ups: the kernel's scheduler, futexes and epoll, and Tokio | 34% |
| quinn's work for each datagram and each poll | 21% |
| The kernel's networking, with its copies and system calls | 14% |
| Copies and the allocator | 11% |
| AES-GCM, two thirds of it the setup for each datagram | 6% |
| The rest, with the emulator | 14% |

**The limit.** The cipher's inner loops, the kernel's two copies and one copy at each end are about 9% of that. Those are the only
parts that a design with an encrypted user-space transport must pay.

## Changes

`link_benchmark` with four relays, 150 ms and bursts of 5 MB to each peer every second. All variants ran at the same time, twice. The figure is
processor seconds per GB sent and received, of which about 2.5 are the rest of an idle relay. Each row includes those above it.

| Change | Run 1 | Run 2 | Seconds per burst, less the round trip |
|---|---|---|---|
| Numbered datagrams, on a pool of four threads | 11.6 | 12.8 | 0.23; 0.19 |
| One thread for each direction | 10.4 | 10.5 | 0.23; 0.18 |
| The connection's own pacer, which wakes every 3 ms | 10.1 | 10.1 | 0.20; 0.14 |
| Up to 64 kB per system call instead of ten datagrams | 9.6 | 9.9 | 0.18; 0.14 |
| An acknowledgement per 256 datagrams or 20 ms, instead of 32 or 5 ms | 9.3 | 9.2 | 0.17; 0.14 |
| The emulated downlink passes what is due within 2 ms. Only the lab gains. | 9.1 | 8.9 | 0.18; 0.14 |
| Not kept: one thread for both directions | 8.9 | 8.7 | 0.21; 0.15 |

0.4 took 11.3 in run 1, without the emulated cap that the others had. One thread for both directions would halve the most that a relay can
carry, and let a flood of the peer port delay its own votes.

The whole cascade at 1,000 tips/s with light clients, on 32 idle AMD EPYC cores, in three alternating runs: 22.3 to 23.1 ms of relay time per tip
before these changes (13c0c34d), and 19.9 to 20.3 ms after them (af9092f4). That is 11% less. The links remain several times above their limit. Each link
thread still wakes about 200 times a second, and even with an MTU of 12,000 three quarters of their time remain.

The receiver also strips frames in place now, so a batch from the kernel reaches quinn whole. Only datagrams that wait or belong to a parity block are copied.

## quinn's pacer

It sends 1.25 windows per measured round trip, from a bucket that holds 2 ms. A window that covers delayed acknowledgements therefore
multiplies the rate on a short path, and each timer that is over 0.4 ms late loses sending time for good. The controller now reports a window above
`u32::MAX`, which turns that pacer off, except when the real window is nearly full.

## Not built: large QUIC packets

QUIC packets of 12 kB, cut into eight frames below QUIC, would save most of the cost per datagram. The same cascade with a real MTU of 12,000
bounds the gain: 23% of the link threads, which is 4% of a relay. For that, any loss that parity misses would grow eightfold, and the
frames would need their own search for the MTU.
