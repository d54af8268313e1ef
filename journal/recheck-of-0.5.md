# Checking the promises of release 0.5

The black-box check (`promise-check.md`) had one cascade, no browser, and read replies only by downloading all of them. A
model that wrote none of the product extended it. This is not an outside audit.

## The promises, and what checks them

| Promise | Before | Now |
|---|---|---|
| A saved tip arrives once and unaltered, also after `resume`. A refused one never arrives. Nothing is forged. | One cascade | All cascades together, and in the cascade and epoch that its receipt names |
| A receipt has 2f+1 valid signatures. | Yes | For each cascade |
| A batch has one output, and at least 1,000 packets. | Yes | For each cascade |
| A saved tip arrives within 30 s of its receipt. | `fetch` | Also `serve`. An outage excuses only its own cascade's tips, for 30 s after its end. |
| More than f unreachable members cause refusals from 5 s on. | Yes | With reserves, those tips must be saved by another cascade. |
| f members cannot stop receipts or delivery. | 11 attacks | 14, with `break_joins`, `feign_slow` and `feign_fast` |
| Members return with an empty or old disk. | Without cheaters | Also beside a cheater in the same group |
| A failed cascade leaves the open set, and another opens. An active one returns. | No | Within 15 s, and the new one signs receipts |
| A surge opens a cascade and lengthens the page interval. A calm closes it after 2 minutes, and not sooner. | No | Yes |
| Two cheaters per group neither open nor close a cascade. | No | Each change of the set needs a surge, an outage or a calm. |
| A closed cascade signs no receipts. | No | Yes |
| A tip that the page for browsers lists arrives once, despite reloads and dead bridges. | No | Chromium and Firefox |
| No tip or part is in two batches. | Short tips | Also parts, from the decrypted buckets |
| A large packet arrives whole within 2 minutes. | No | From the command and the page |
| A reply is published once and in order, and exits cannot forge or hide it. | Download, 64 replies | Also private retrieval, by the command and the page. 128 replies, since 64 fit one row. |

**Not checked here:**

- Privacy: unlinkability, the number of senders in a closing cascade's last batches, what a check for replies reveals, the
  erasure of keys, and what stays on a source's disk.
- "In the next batch" and the replacement of a leader, except through the 30 s.
- The peak load, stamps under a flood of outsiders, full disks, archives, and slow links or disks.
- The authority's procedures, key replacements, mirrors, restored inboxes, upgrades and Tor.
- A partition between cascades, the loss of both coordinators, the rotation after 6 hours, and the page interval's return.
- Lying bridges, a killed browser, follow-ups, threads of over eight replies, and the expiry of replies.

## The run with reserves

```sh
npm ci && npm run build && cargo build --workspace --bins
python -m tests.promise_check target/debug/qmix --seed 2 --rate 5 --cheaters target/debug/qmix-lab \
    --reserve-cascades 2 --large-packets --loss-percent 1
```

That is 84 relays, with delays of 50 to 300 ms and epochs of 40 s. Each tip is one process, so the `admission_rate` is 40
instead of 3,060: a surge of 56 tips/s then opens a cascade.

Every group has two faulty members throughout. Four of a cascade's six change their attack every 35 s, and the other two are
killed, paused, wiped and rolled back in turn. One or both bridges are killed about every 40 s. The phases are:

1. 3 to 5 honest members of the second open cascade are killed for 75 s. That is longer than the 60 s after which `serve`
   stops polling a closed cascade, and the cascade still holds saved tips.
2. A surge of 30 s, and a calm until two cascades are left.
3. 75 s later, 3 to 5 honest members of the active cascade are paused for 25 s.

A run fails if it lacks one of these events. `test_reserve_checks.py` changes a correct record in 33 ways, and requires the
matching violation for each. Removing, repeating and moving one tip each in the record of run 7 was detected too.

## Runs

These are all of them, with the development build on one shared 32-core machine. Runs 1 to 3 and 5 had no idle processor for
most of their time, with 100 to 1,100 runnable threads, and runs 2 and 5 had a low priority. Runs 7 and 8 ran together.

| Run | Code | Seed, options | Saved tips, and pages' tips | Refused | Replies | Standard tips over 30 s, slowest | Exit code |
|---|---|---|---|---|---|---|---|
| 1 | 19315ce6 | 1, reserves | No record: the check crashed | | | | 1 |
| 2 | 19315ce6 | 1, reserves, large | 3,158 and 92 | 1,310 | 128 | 137, 54.5 s | **1** |
| 3 | 19315ce6 | 1, reserves, large | 4,359 and 76 | 1,064 | 128 | 125, 42.0 s | **1** |
| 4 | Between | 2, one cascade, crashes | 1,012 | 700 | 99 | 0, 14.3 s | 0 |
| 5 | Between | 2, reserves, 1% loss | 1,178 and 4 | 2,188 | 128 | 92, 249 s | **1** |
| 6 | 5a8a0a74 | 2, reserves, large, 1% loss | 3,812 and 71 | 222 | 128 | 80, 50.9 s | **1** |
| 7 | 5a8a0a74 | 3, two active, one reserve | 3,225 and 27 | 395 | 128 | 208, 38.4 s | **2** |
| 8 | 5a8a0a74 | 4, one cascade, cheaters, 1% loss | 4,494 | 993 | 128 | 146, 44.5 s | **2** |

**No run lost, repeated, altered or misrouted a saved tip or a reply,** delivered a refused tip, or had a batch of under 1,000
packets. Every large packet arrived within 118 s. In run 6 the set went through a failover, an opening, a closing, a second
failover and the active cascade's return. The failures were these:

| Runs | Failure | Cause |
|---|---|---|
| 1 | A snapshot of a disk that had just been wiped | The check's. It now waits 10 s. |
| 2 | No long tip matched its bucket entries. | The check's: the commands print a hash of the identifier. It now matches them by their text. |
| 2, 5 | A page had not saved all nine parts of a tip after 400 s, so the check closed it. | The page interval had grown to 120 s, which allows 18 minutes. After run 2, only a page's first tip has nine parts, and later long ones have two. That is a lighter workload. |
| 3 | A relay ended while it was paused, or at once afterwards, without a line in its log. | **Unknown.** The kernel logged no fault and no lack of memory, and the relay starts from that disk. The check now records the exit code. |
| 3 | One `resume` of a large packet was refused for an overload. The tip stayed in the outbox. | The cascade's processors were too slow. The check resumes only once. |
| 6 | **A page showed a tip as Pending for 400 s after a reload,** although it had arrived after 33 s. | Read, not reproduced: a page retries its unsettled packets in order, cover included, in every second slot. At an interval of 120 s, each earlier one costs 4 minutes. Not fixed. |
| 2, 3, 5 to 8 | Late and refused tips, openings without a surge, and failovers with no reserve left | Probably the saturated machine; see below. A cascade that refuses tips counts as loaded. |
| 7 | The closing began 155 s after the surge, where the check allows 150. | Probably the surge's refused sources, which ran for 22 s more |

**No run with reserves has passed, and none had an idle machine.** In runs 6 to 8, every late tip had at most 7% of the processors
idle in the 30 s after its receipt. The 3,791 tips with 15% or more took at most 15.8 s. Surges and floods themselves load the
machine, so this does not show that they keep the bound on an idle one.

In run 5, a starved cascade that had just recovered left and entered the set four times in 9 s, and took tips meanwhile.
Its exit group then needed 146 s for one batch, with one member tampering and one crashing. Other exit groups needed up to 35 s then.
