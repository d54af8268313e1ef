# An inbox is converted while a program of 0.3 has it open

**Found by:** a model tester of the newsroom's fixes.

**Symptom:** A paused `serve` of 0.3 stored a long tip again after the new `fetch` had converted the inbox, and `fetch`
printed it twice.

**Cause:** The conversion does not look for other processes, and 0.3 does not know the new digests of parts.

**Fix:** None yet, and no attempt was made. The conversion could require an exclusive lock. The changelog says to stop
`serve` first.

**Test:** `test_known_issue_inbox_is_converted_while_an_earlier_release_has_it_open`, which is expected to fail.
