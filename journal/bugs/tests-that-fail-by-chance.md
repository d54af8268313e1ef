# Tests of the bucket store failed by chance on a slow machine

- **Found by:** CI, in which `stalled_member_is_not_asked_again` failed once while the Rust and the Python tests ran together, at a
  load average of 60 on 32 cores. Its log does not have the assertion.
- **That test:** It did not fail again in 204 runs with CPU starvation, pauses of the process, slow reads or slow fsyncs, so the
  cause is from reading. A reader may hedge to a stalled member when honest members are late, and then learns nothing about it. The
  test forbade that on the real clock.
- **Fix:** `run_with_paused_clock` stops the timers, so no honest member is late. The test now includes its twin for prefetched
  pages. `late_page_is_requested_from_two_more_members_at_once` and `current_newsroom_uses_f_plus_one_members` made the same
  assumption, and use it too.
- **Check:** A model tester found that the first rewrite had lost the lower bound on the hedge delay, which is restored. It rates
  the merged test as strict as its twin and slightly weaker than the original: it runs a reader instead of a whole follower, and
  allows repeated reads of the first two batches. `follower_sends_a_stalled_member_no_second_read` restores both: it runs a follower
  wholly on the paused clock, and allows exactly one read.
- **Found while searching:** `retained_file_that_is_damaged_everywhere_blocks_neither_members_nor_inboxes` failed in all 5 runs with
  starved processors or with up to 60 ms added to each fsync. The harness published a certificate at one store before the next had
  the output, so that one could refill the batch and keep a second copy. It now stores all outputs first. Tests that need their
  outputs to stay files no longer let them age out after 90 s. The relay's 224 tests then passed with up to 200 ms per fsync.
- **Also:** The harness never dropped a store, so a run ended with over 8,000 threads. CI now runs the two suites in turn.
