# One member's false heartbeat blocked `cascade remove`

**Found by:** a model tester with cheating relays.

**Symptom:** A member that claimed to abstain made a drained cascade decide a batch of cover every 5 s. The command
failed 131 of 131 times, and the `--force` that it advised lost a saved tip.

**Cause:** The command waited for the entry group's open batch, which kept advancing.

**Fix:** Each member reports the batch that was open when it first found itself drained. No error advises `--force` any
more.

**Test:** `requested_batches_do_not_move_the_drained_batch`, `batches_after_the_drain_are_not_awaited`,
`refusals_for_states_that_pass_do_not_advise_force`.

**Other instances:** `mailbox retire` and `cascade standby` used the same number or gave the same advice.
