# Wrong exit codes for a tip in the outbox

**Found by** a model tester of the source group. `resume` exited with 0 while another process had a pending tip. A first
`send` exited with 3 but kept its entry, and with a passphrase every repetition then failed with a question about the
recipient. A refused repetition exited with 3, and its tip arrived later.

**Cause.** `resume` counted only the entries that it could lock and read. The exit code of `send` followed the error and
not the outbox. A repetition dropped the recipient's name with the text.

**Fix.** `resume` counts every entry. A first attempt without an unsettled packet removes its entry, and `send` exits
with 4 whenever its tip stays. A repetition uses the recipient's name, in memory only.

**Tests.** `test_resume_reports_a_tip_that_another_process_has_or_that_is_damaged`,
`first_attempt_that_is_refused_after_an_exclusion_leaves_no_entry`,
`repeated_tip_with_a_passphrase_needs_no_question_about_its_recipient`,
`test_run_with_a_failing_proxy_binds_a_waiting_tip`.

**Other instances.** The Python client exited with 2, bad input, without a mirror or cache:
`test_python_client_without_a_mirror_or_cache_is_refused`.

**Found later by a model tester of the clients.** Without a cache or a mirror, a repeated `send` exited with 3, which
means that nothing was sent. It now looks in the outbox, and exits with 4
(`test_repetition_of_a_pending_tip_is_pending_without_a_directory`).
A command's entry has a second hash for that, with the folded name. A tip of `--no-stored-text` has none, and still gets 3.
