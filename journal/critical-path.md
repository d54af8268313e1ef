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
| A wrapper around the state machine that records only the steps that end in a message (chosen) | No line in the product. At 950 tips/s the whole history of a relay took 200 bytes/s after compression. |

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
Three runs at a time shared 24 cores of a busy machine, which explains the wait for a core in the first row. The faults are
on member 4 of the middle group. Mean seconds in the middle group:

| Injected | Total | Link delay | Waiting for the link | Computing | Waiting for a core | Disk | Timers | Unexplained |
|---|---|---|---|---|---|---|---|---|
| Nothing | 1.19 | 0.62 | 0.09 | 0.17 | 0.18 | 0.01 | 0.13 | 0 |
| `slow_disk`, 200 ms | 1.74 | 0.41 | 0.03 | 0.01 | 0.04 | **1.17** | 0.08 | 0 |
| `slow_processor`, 25% | 1.69 | 0.55 | 0.17 | 0.22 | **0.72** | 0.00 | 0.02 | 0 |
| `slow_downlink`, 50 Mbit/s | 2.16 | 0.51 | **1.27** | 0.17 | 0.20 | 0.00 | 0.02 | 0 |
| 150 ms on every link | 2.45 | **1.95** | 0.07 | 0.21 | 0.18 | 0.00 | 0.02 | 0 |
| Members 1 and 2 `stall`, and none is silent | 1.33 | 0.62 | 0.07 | 0.16 | 0.14 | 0.01 | **0.33** | 0 |

In the three runs with one slow member, the table named that member. Before emulated links used their known delay, the measured one was 52 ms on these
links of 50 ms.

## What was wrong at first

- **One sample of a link's delay per batch.** It was the first control message, which on a capped link always met a full
  queue. Faster messages then seemed to arrive before they were sent, and 4.2 of 5.9 s were unexplained.
- **Stalls counted as link delay.** With every member stopped for 70 of each 100 ms, the fastest message took 65 to 69 ms
  on links of 40 ms. The emulator holds datagrams in the sender's process, so the stops lock into phase. Emulated links
  now use their known delay. On a real network a link still needs one sample that meets no stall at its receiver.
- **The latest input about a slice was the cause.** Under `flood` that was often a junk shard or a request. The path then
  led through a flooder's full queue, and showed 3.6 s of waiting for links where there are 2.0. The flooders' traces
  also took over 5 MB. Junk is now ignored, a finished job outranks a message, and a message is recorded at most three times.
  The first run on 21 machines under a flood still had this error, and its slowest batch seemed to wait 16 s for links.
  Its traces have hops of up to 100 s, from repeated requests that hid a timer. A request or a repetition now causes only
  an action with its own subject.

## Cost

In a `perf` profile of three relays on a busy machine, the sleeping thread took 0.3% of a core in each. The wrapper's own
functions and its reads of `/proc` had 0.3% of the samples. No run compared the lab's relays with and without it.

## Known errors

- Inputs that arrive in one round of 3 ms, or during one stall, cannot be told apart. The path may then follow a
  neighbouring chain that ended at the same time.
- A cheater's late message can be such an input. Under `flood` and `stall`, two hops of 2 s from cheaters remained on
  the paths of 12 batches, and may not have been critical.
- A timer's start is a guess, so up to one link delay can move between the two columns.
- The time in the input queue, and the transport's computing, count as waiting for the link. Jobs that share the pool
  with each other count as computing while the machine has idle cores.
- A kernel without `schedstat` shows only the stalls and the steal time as a job's wait for a core.
- A flooder's trace is several times an honest member's. In a large run it exceeds its budget, and a path through it is
  then partly unexplained.
- The limit of a batch is the link delay on the path that was critical. With instant machines another path could be.
