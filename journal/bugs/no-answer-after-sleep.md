# "No answer yet" after a sleep or a quick restart

**Found by** model testers of the source, reports and pages groups. After the computer woke, the page called an old
download complete for up to 15 minutes. After a restart between two polls, an open conversation was not searched again.

**Cause.** The schedule used the monotonic clock, which stops in a sleep, and a download had no time. The page waited
for a higher round number than that of the previous run.

**Fix.** A round is stale once the two clocks differ by 5 s, 15 s after the next one is due, or if it took over 5
minutes. A stale round is not complete, and the next one starts within a second. None of that depends on a passphrase.
The status has an identifier of the run, and the page treats its result as stale until it has searched again.

**Cost.** A step of the system clock causes one more round.

**Tests.** `test_conversation_is_searched_again_after_a_sleep`,
`test_conversation_is_searched_again_after_a_restart_that_the_page_did_not_see`.
