# Leads on recovery and storage that showed no bug

Model testers and earlier runs left these suspicions. Those that were reproduced have their own files.

## A power loss that drops unsynced writes

A model read every write, rename and fsync of a relay's storage, and found no loss.

| Data | Why it is durable before anything depends on it |
|---|---|
| Records | Each frame is synced before its messages leave. A start rewrites and syncs the last frame. After a compaction, the next append syncs the directory first. |
| Secrets | The new file is synced before both renames, and the directory before the old file is overwritten. A start accepts every order of the renames. |
| Blobs, exit outputs | The file is synced, then renamed, then its directory is synced. A start syncs that directory. A deletion can be undone, and is repeated. |
| Backlog | SQLite with `synchronous = FULL` and a persistent journal, so a commit needs no change of the directory |
| Directory cache, reply files, small files | The same steps as for blobs, in one shared function |

Two windows remain on a file system that does not commit its metadata in order. Both need a kill between two system calls, and
then a power loss. A new cascade directory can vanish, which the member detects as an empty disk. The rename of a newly retained
file can be undone, which costs one member's copy of tips that were already fetched.

A model tester also ran relays as separate processes on ext4 volumes that it shut down without a flush, also for whole groups,
among 324 faults. All 2,804 saved tips arrived once.

## Others

| Lead | Result |
|---|---|
| A gateway loses one of its uncertified blocks. | No loss: the block had no receipt. Its lane resumes with the next epoch. |
| An entry relay writes 2 TB a day at 20 tips/s. | Ruled out. 21 relays shared one ext4 loop device for 61 s. `write_bytes` gave 2,500 GB a day for each entry relay, and 18,700 for all, but the device wrote 1,690. Without the other relays' 1,200, that is 70 GB for each entry relay. |
| Two entry members are down during a drain, and the replaced third one shuts down after the removal. | By reading, a pending tip that was included arrives, but gets no receipt. That needs 2f+1 answers, and three members are missing. |
| A hung read of the records or secrets goes unnoticed. | Ruled out by `member_with_a_hung_read_refuses_tips`. |
| Only cheaters assemble the certificate of a batch at a cascade's removal. | No loss, by reading: a batch after the drain holds only cover. Whether it can delay a `fetch` was not tested. |
| A cascade nearly stopped under `withhold` at a load average of 1,500, or did not recover at 290 to 680. Two runs ended with undelivered tips after a shortened timeout. An exit group slowed down on virtual machines. | Not reached. All predate the present transfers, parity or admission window. |
| Resuming pending tips once took 88 s in the black-box check, with seed 703972. | Not settled. In a repeat at load averages of 62 to 249, the buckets held all 1,037 saved tips. That run failed through [a fault of the check](black-box-check-stops-fetching.md). |
| The black-box check killed its own `fetch`, or counted tips too close to an outage's end. | In that repeat no `fetch` was killed, and all 166 tips in the outages' windows were refused. |
