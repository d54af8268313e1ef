# Following the program's advice delivered a tip twice

**Found by** model testers of the source and pages groups, in three ways. After exit code 4, the help advised the same
command again. That sent a copy if the page or another `send` had saved the tip meanwhile, and always with
`--no-stored-text`. On the page, a refused copy stayed in the form as "not sent", and was accepted once the original was
saved.

**Cause.** The hash that recognises a copy was deleted with the receipt, whoever got it, and `--no-stored-text` stores
none.

**Fix.** The help advises only `resume`. If another process saves a command's tip, the entry keeps the hash, packet and
receipt until `resume` or the repetition reports them. `send` refuses with exit code 1 while a posted tip without a hash
is stored. A repetition during a first attempt that has lasted 9 s joins that attempt. The page's program refuses a copy
of any tip that it lists as saved, and the page clears a refused copy from the form when the original is saved. The
message for an expired tip no longer advises sending it again.

**Cost.** Such a saved tip leaves a record until the next `resume`. The page cannot send one text twice to one newsroom
in one run, even as a follow-up. Storing a hash under `--no-stored-text` would have avoided the refusal, and broken that
option's purpose.

**Tests.** `repetition_of_a_pending_tip_that_a_page_has_saved_returns_its_receipt`,
`pending_tip_without_stored_text_blocks_a_possible_repetition`,
`repetition_during_a_stalled_first_attempt_is_the_same_tip`, `copy_of_a_saved_tip_is_refused`,
`test_pending_tip_that_another_send_has_saved_is_not_sent_again`,
`test_refused_copy_leaves_the_form_when_its_original_is_saved`.

**Other instances.** A `send` that resumed another tip also deleted that tip's entry after a failure, so that `resume`
then exited with 0. It keeps the entry now.

**Found by a model tester who checked the fix.** A command that continued a tip of the page or of 0.3 left no record, so
it now creates a marker file, and a posted tip of an earlier format counts as a command's. A tip of the page got a record
that it did not need. A copy of another process's tip was accepted once that one had saved it. Two rows could have one
number, so the form called the wrong tip saved. Tests: `page_tip_leaves_a_record_only_if_a_command_has_repeated_it`,
`refused_copy_stays_refused_after_another_process_has_saved_the_tip`, `adopted_tip_gets_a_number_that_no_saved_tip_has`,
`test_copy_of_another_programs_tip_is_not_sent_by_a_later_click`.
