# Mixing on a starved processor

## Problem

Between machines, hosts took up to 60% of a relay's processor time, and a batch waited 2.8 s for cores, against 0.8 s of computing. The relay machines were
55% idle meanwhile. One slice passed about 20 wake-ups in each member, and its job waited at a barrier of all pool threads after every layer. A virtual core that wakes
or resumes late delays each of those. On a shared machine with 32 pool threads and no idle time, each group took 0.2 s of computing and 3.1 s of waiting.

## Options

| Option | Outcome |
|---|---|
| A parallel pass for each layer | The previous design. The job's own thread only waited, so each pass took two wake-ups, and the slowest thread decided. |
| The whole job on one thread | Rejected on paper: a run takes 35 ms with IFMA and 75 ms without, about twelve times in sequence in each group. |
| All layers of a packet in one task, then all sorts and hashes | Rejected on paper. It has no serial part, but writes and erases one buffer for each layer. |
| **Shared key exchanges, and the other passes on the job's thread** | Chosen. The key exchanges are 70 to 85% of a run, and depend on no sort. |
| Send each step as soon as its layer is done | [Built later](slice-pipeline.md), and it saved half. The estimate was that it saves about a quarter of the computing on the path, and needs a job for each layer, with 4 MB of tables kept between them. |
| Lower the priority of the computing threads | Not built. A link thread needs less than its fair share, so it already waits only for one time slice. Mixing would lose to every other program on the machine. |

The job's thread starts on the blocks of 64 packets at once, and pool threads take blocks from when they wake. A block is a pure function, so the job repeats one
whose worker has lost its core. Packets now stay at one address through all layers. A pass stays on one thread unless it has 6 MiB, which includes the decoding of a step. A
slot's thread also takes the next waiting job itself.

**A wrong first version.** It repeated a block after a fixed 10 ms. With six jobs on three shared cores, it repeated 42 and 49 of 1,296 blocks, just when time was scarce. The timeout
is now as long as the job has taken so far, and the same runs repeated none.

## Result

One cascade at 1,000 tips/s on 32 Zen 3 threads, by the method of `relay-cpu-time.md`. One build had both schedules, and each ran once. The host was busier in the first row's run.

| Schedule | Relay ms per tip | Of a relay's µs per tip, wake-ups and spinning | A batch's seconds computing; waiting for a core |
|---|---|---|---|
| A parallel pass for each layer | 17.6 | 49 | 1.35; 0.99 |
| Shared key exchanges | 16.1 | 28 | 1.09; 0.71 |

The wake-ups are those of the job, pool and HTTP threads.

**Between machines the gain is not shown.** At 3,500 tips/s under `flood` with `stall`, one run each on the same machines, a batch waited 3.8 s for cores before and 3.0 s after. But the hosts
took up to 55% in the first run and 30% in the second, and the later build has other changes too. Relays computed for 15% of the time in both, and saved 67 and 89% of the tips. An exit member still waited 0.8 s per batch
at a loss of 20%, for an unknown reason. The merge and the handoff's decryption still wait for the pool, and are the first suspects.

## Computing only what others need

With two silent members, a member is one of exactly three honest holders in only 6 of its 15 layers. I expected a slow member to gain over half by postponing the others.
But it can drop only the end of a run, its halves and direct copies are needed too, and a run's table costs as much as two layers. A search over all 21 pairs and their five
honest members, for the cheapest prefixes of runs with which the group still finishes, leaves **82%** of the work on average. That bound assumes a member that knows who is silent, so this was not built.

Where its group does not wait for it, a slow member did keep computing the runs of batches that were already retired, oldest first, and so never caught up. Those jobs now
return at once, and do not count toward the speed that it reports. A unit test covers that. Its gain in a cascade was not measured.

Not built: pushing no steps to a member from which nothing has arrived for several seconds. The lab's silent members still mix, so that would save about a fifth of the CPU time
in these measurements. But most of that is the cheaters' own time, and a cheater that sends heartbeats defeats it.
