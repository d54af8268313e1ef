# A page on a healthy network never sent a waiting tip

**Found by** model testers of the leads and pages groups, in three ways: behind 64 unsettled cover packets for a dead
cascade, in a second `source serve` after the first had ended, and after the outbox was deleted.

**Cause.** A full retry queue took every slot, to bound the open files. The outbox was read only at the start. Nothing
created its directory again.

**Fix.** Retries take at most every second slot, and cover beyond 64 packets waits without an open file. The scheduler
scans the outbox every 2 s, takes over what nobody sends, and reports tips that another process has. Each write creates
the directory and the lock again if they are missing. The cover badge says "interrupted" after a refused slot.

**Cost.** While posts fail and health checks pass, the outbox grows by one cover entry per two slots, without a limit.
Dropping cover would show gateways which packets are tips. A suspended first copy keeps its tips until it ends, since
two holders could build two packets.

**Tests.** `tip_leaves_behind_any_number_of_unsettled_cover_packets`,
`second_scheduler_sends_the_tip_once_the_first_has_ended`, `cover_continues_after_the_outbox_is_deleted`,
`test_second_copy_of_the_program_reports_and_then_sends_the_first_ones_tip`.
