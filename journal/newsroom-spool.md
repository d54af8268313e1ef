# Keeping a newsroom's pace independent of its tips

## Problem

Requests waited for the inbox once 128 MiB were buffered. For 200,000 entries over loopback, the last request came after
0.65, 0.86 and 4.18 s when none, an eighth and all were the newsroom's (medians of 5, with no overlap), even on this
machine's ordinary disk. Trial decryption differs too: a median of 6.02 µs for an own entry and 5.77 µs for another's.

Reading the code showed another leak. A commit without tips had no fsync, so after a power loss the first request could
name the last batch that had a tip. Every commit now has one.

## Options

| Option | Outcome |
|---|---|
| Write a padding row for each foreign entry | Rejected on paper. Padding is reused while tips grow the file and the index, and decryption still differs. |
| Give each chunk the time of the worst case | Rejected on paper. Storing 200,000 entries took 8.8 s if all were own, and 1.6 s for an eighth. |
| A spool table in the inbox | Rejected on paper. The log and secure deletion write each byte four times, and it shares the write lock with the tips. |
| Spool files, drained in any gap between full chunks | Built. `serve` took 0.41, 0.40 and 0.79 s, so a leak remained. |
| The same, with a pause of 2 s after each full chunk | Chosen. `serve` took 0.85, 0.80 and 0.60 s, and `fetch`, which drains after it disconnects, 1.05, 1.05 and 0.96 s. Single runs vary by 0.6 s, so a smaller difference would not show. |

Repeated with the pipeline below, the control took 0.59, 0.78 and 3.55 s, `serve` 0.84, 0.83 and 0.79 s, and `fetch`
0.95, 0.91 and 0.89 s.

`serve` does not pause for a whole catch-up, because a newsroom on a slow link would see no tip for hours. Each segment
has its own key, so that erasing it takes one small write. The lab's inboxes are in memory and have no spool.

## Cost

Seconds until the tips of one million entries are in the inbox. Each is one run on 4 cores, at load averages of up to 280.

| Version | 100 batches | With 600 ms | 20,000 batches | With 600 ms |
|---|---|---|---|---|
| 234f9f1, no spool | 16.0 | 22.1 | 21.4 | 49.6 |
| Spool, drained by one thread | 21.6 | 28.2 | 27.3 | 61.5 |
| Decryption, commits and erasure in a pipeline | 20.5 | 26.4 | 24.6 | 58.7 |

Storage no longer overlaps a fast download, which is the point. The spool also needs disk space for the bucket's backlog.

## What failed

`finish` had a random delay to hide the last commit. Removing it exposed a race that it had masked: a caller could see
tips in the inbox before the cursor included them, and the acknowledgement then lacked that batch. `finish` now waits
for the write in progress.

## Damage in the inbox

The inbox already had a hash of each tip's identifier and text, to discard repeats. Reads now look that hash up, which
needs no new format and covers existing inboxes. It does not cover the hour of arrival, the read state or a
missing row. The committed sample has no hashes, so a file without any is not verified.

## Lost segments

Version 1 named a segment's range in whole batches. A segment in the middle of a batch had an empty range, so its
loss left no gap, and the cursor passed it. Deleting or zeroing a segment of a batch of 34 pages reproduced that.
Truncation was already detected.

| Option | Outcome |
|---|---|
| Require consecutive sequence numbers in the file names | Rejected on paper. Processes and cascades share the numbers, and drained segments leave no trace. |
| Keep a batch's segments until it is complete | Rejected on paper. The spool would have to hold a whole batch, which has no size limit. |
| Count pages in segments and in the inbox's cursors | Chosen. Certificates fix the pages, so the ranges of different runs and processes fit together. |

The last segment has no successor that would show a gap. So a follower also compares the inbox's cursors with its own
after each drain. A segment of version 1 keeps the old rule, since nothing in it can prove more.

Acknowledging only what the inbox has would make every lost segment recoverable, but the acknowledgements would then
show the inbox's pace. They still follow the spool, which is fsynced on the inbox's disk.

The cursor table changed anyway, so each row also got a checksum. Opening an inbox of version 1 converts the table in one
transaction, and has to trust its values.

## A small disk

With under 1 GiB free, each append first drained the spool, which restored the leak of the control.

| Option | Outcome |
|---|---|
| Stop when the disk is nearly full | Rejected on paper. The difference between two runs' volumes is the size of the first one's tips. |
| Wait while the spool's real size exceeds a limit | Rejected on paper. That size depends on the inbox's pace. |
| Disconnect `serve` after each capacity's worth, for a fixed time | Rejected on paper. It would interrupt a newsroom that is current. |
| Pace by a model of the spool that drains at a fixed rate, with a capacity that is a power of two | Chosen. `fetch` has no drain while it is connected, so it stops at the capacity. |

Seconds until the request for the last of 200 batches of 1,000 entries: the median and range of 5 runs on 5 cores, at
load averages of up to 90. The free space is a limit in the test, not a real disk of that size.

| Own entries | Control, which waits for the inbox | `serve` with 900 MiB free | `serve` with 70 GiB free |
|---|---|---|---|
| None | 0.54 (0.53–0.62) | 7.08 (7.00–7.81) | 0.95 (0.41–1.27) |
| An eighth | 0.82 (0.80–0.90) | 7.06 (7.06–7.88) | 0.86 (0.38–1.12) |
| All | 4.34 (4.12–4.74) | 7.10 (6.94–7.61) | 1.05 (0.43–1.13) |

The model drains at 8 MiB/s, about a sixth of the rate measured above for a bucket of own tips (200,000 in 8.8 s). The
price is that `serve` sustains at most 4,000 entries a second once the excess has reached the capacity. An inbox that is
slower than the model can use up the slack of two more capacities, and the download then fails, which relays can see.

What remains is that tips use disk space: each halving of the free space halves the next run's capacity.

## Damaged tips in lists

The page marks a damaged tip instead of hiding it: after one flipped bit the rest of the text is still there, and the
relays have deleted their copy. Exports omit it, because their formats have no field for a warning.

## The timing attack

This is the time until the exit group sees the request for the last of 200
batches of 1,000 entries: the median and range of 5 runs over loopback, on 4 cores of a busy AMD EPYC.

| Own entries | Without the spool (control) | `serve` | `fetch` |
|---|---|---|---|
| None | 0.59 s (0.58–0.63) | 0.84 s (0.32–1.03) | 0.95 s (0.40–1.10) |
| An eighth | 0.78 s (0.73–0.81) | 0.83 s (0.33–1.05) | 0.91 s (0.73–1.05) |
| All | 3.55 s (3.37–3.57) | 0.79 s (0.42–0.90) | 0.89 s (0.69–1.12) |

```sh
cargo test -p qmix-newsroom --test newsroom timing::measure_ -- --ignored --nocapture --test-threads 1
```
