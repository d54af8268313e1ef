# Measuring a batch's critical path

## Problem

At full size the relays' machines were 54% idle, and nothing recorded what they waited for. The stage times say which
phase is long, but not whether the links, the processors or the disks made it so. `peak.md` answered that once, with a
throwaway build that logged every shard.

The measurement has to survive changes to the protocol, cost the product nothing, and fit into the 64 MiB that can be
collected from hundreds of relays.

## Options

| Option | Result |
|---|---|
| Log every send and reception, and search the graph afterwards | Not built. By arithmetic a member handles about 3,000 messages for a large batch, and 441 relays have room for 2 KB each per batch. |
| Carry the path's running totals in every message | Not built. It is the smallest, but puts a field for the lab into the product's wire format. |
| Hooks in the driver, the input queue and the transport | Not built. They would time the queues exactly, and still not know which input caused which action. |
| A wrapper around the state machine that records only the steps that end in a message (chosen) | No line in the product. The trace of a relay took 180 bytes/s at 100 tips/s. |

## Method

The wrapper (`qmix-lab/src/timing/tracer.rs`) sees each input and action. It carries a running total through each chain
of polls, jobs, writes and timers in the member, and records one step when the chain sends something. A step names the
message at its origin by a 16-bit hash, which the sender's step has too.

- **Causes.** A poll follows several inputs. The wrapper takes the one about the same batch and slice, or the same
  agreement (`topic.rs`, the only file that knows the protocol). Without one, the cause is a timer, which is taken to run
  from the latest input about that subject.
- **The disk.** The driver holds a poll's messages until its records are synced. The wrapper appends an event to them, and
  sees when the driver emits it.
- **Cores.** The member's thread has its CPU clock. For a job, the scheduler's run queue times of its thread and of the
  pool, and the machine's steal time, give the share without a core. Neither sees a stopped process or the transport's
  threads. So each relay also has a thread that sleeps for 5 ms in a loop, and counts each late wake-up as a stall.
- **Links.** A link's delay is the shortest time of any sampled control message. An offset between two clocks goes into
  that, and cancels along a path.

## Controls

One cascade at 100 tips/s, 50 ms on every link, members 2 and 6 of every group silent, debug build, six batches each.
Two or three runs shared 24 cores of a busy machine, which explains the wait for a core in the first row. The faults are
on member 4 of the middle group. Mean seconds in the middle group:

| Injected | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| Nothing | 1.27 | 0.53 | 0.23 | 0.15 | 0.24 | 0.00 | 0.12 | 0 |
| `slow_disk`, 200 ms | 1.77 | 0.57 | 0.16 | 0.12 | 0.19 | **0.64** | 0.08 | 0 |
| `slow_processor`, 25% | 1.92 | 0.64 | 0.16 | 0.23 | **0.86** | 0.01 | 0.01 | 0 |
| `slow_downlink`, 50 Mbit/s | 2.88 | 0.50 | **1.92** | 0.16 | 0.29 | 0.00 | 0.01 | 0 |
| 150 ms on every link | 2.07 | **1.55** | 0.15 | 0.15 | 0.21 | 0.00 | 0.01 | 0 |
| Members 1 and 2 `stall`, and none is silent | 1.35 | 0.55 | 0.16 | 0.13 | 0.19 | 0.02 | **0.32** | 0 |

In the three runs with one slow member, the table named that member. Before emulated links used their known delay, the measured one was 52 ms on these
links of 50 ms.

## What was wrong at first

- **One sample of a link's delay per batch.** It was the first control message, which on a capped link always met a full
  queue. Faster messages then seemed to arrive before they were sent, and 4.2 of 5.9 s were unexplained.
- **Stalls counted as link delay.** With every member stopped for 70 of each 100 ms, the fastest message took 65 to 69 ms
  on links of 40 ms. The emulator holds datagrams in the sender's process, so the stops lock into phase. Emulated links
  now use their known delay. On a real network a link still needs one sample that meets no stall at its receiver.

## Known errors

- Inputs that arrive in one round of 3 ms, or during one stall, cannot be told apart. The path may then follow a
  neighbouring chain that ended at the same time.
- A timer's start is a guess, so up to one link delay can move between the two columns.
- The time in the input queue, and the transport's computing, count as waiting for the link. Jobs that share the pool
  with each other count as computing while the machine has idle cores.
- A kernel without `schedstat` shows only the stalls and the steal time as a job's wait for a core.
- The limit of a batch is the link delay on the path that was critical. With instant machines another path could be.
