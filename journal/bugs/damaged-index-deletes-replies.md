# After damage to an index, the deletion of one tip takes its thread's replies

- **Found by:** a model tester's fuzzer, which flips one bit and then deletes a tip. It was 1 of 750 trials, and a test reproduces it.
- **How it shows:** The thread still has another tip, but its queued reply and its reply key are deleted without a report.
- **Cause:** The last tip of a thread takes those with it, and only the index `tips_by_thread` says whether a tip is the last.
- **Attempt:** A scan of the table before each thread's deletion kept the reply, and passed the tests of damage. It was dropped, because it reads
  the whole inbox for each deleted thread, and would let any unreadable row prevent every such deletion (both by reading).
- **Test:** `known_issue_deletion_takes_the_replies_of_a_tip_whose_index_entry_is_damaged`.
- **Similar symptom:** In 5 other trials, `thread` no longer printed a reply after the deletion. Where that was reproduced, the reply was
  [only hidden](damaged-row-hides-another-tips-thread.md).
