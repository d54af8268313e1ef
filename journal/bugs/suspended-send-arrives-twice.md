# A `send` that was suspended and repeated arrived twice

**Found by** a model tester who read the fix of [another repetition](repeated-tip-arrives-twice.md). A model developer
reproduced it with SIGSTOP, before the first post and after it.

**Cause.** Equal tips of concurrent commands are separate, and a command counted as concurrent until it had marked its
entry after 9 s. A suspended one never did. Before its first post it had no file at all.

**Fix.** A command registers in the outbox before its first wait, and a thread answers the probes of other commands. If
an equal command leaves a probe for 2 s, or has run for 9 s, the new one continues the stored tip or exits with 1. The
page refuses a copy too. Treating all equal tips as one would have been simpler, and with `--no-stored-text` would have
allowed only one command at a time.

**Cost.** Two more files while a command runs. After SIGKILL, the tip's salted hash stays until the next run. A
`--no-stored-text` command that is suspended, or has run for 9 s, blocks every new tip of its outbox.

**Tests.** `test_repetition_of_a_suspended_send_is_no_second_tip`,
`running_commands_with_equal_tips_are_separate_and_a_page_refuses_a_copy`.

**Other instances.** A suspended page keeps its entries locked as pending, so copies were already refused.

**Found by a model tester who checked the fix.** A slow command only stopped answering, which looked like a running one
if it ended during the probe. It now answers that it is slow, also with `--no-stored-text`. The page missed commands
without a hash, and names with other spaces. SIGHUP left the hash on the disk. Tests:
`slow_command_blocks_a_possible_copy_even_if_it_ends_during_the_probe`,
`test_closed_terminal_leaves_no_file_of_an_unposted_tip`.
