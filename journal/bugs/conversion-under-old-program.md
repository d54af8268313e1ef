# An inbox is converted while a program of 0.3 has it open

**Found by:** a model tester of the newsroom's fixes.

**Symptom:** A paused `serve` of 0.3 stored a long tip again after the new `fetch` had converted the inbox, and `fetch`
printed it twice.

**Cause:** The conversion does not look for other processes, and 0.3 does not know the new digests of parts.

**Fix:** The conversion takes SQLite's exclusive lock, which any open connection of another process prevents. It retries
for 3 s, since two new processes block each other too, and then fails with exit code 1 and says to stop the old program.
It also checks the passphrase first.

**Cost:** No command of the new release works until the old one has stopped.

**Test:** `test_inbox_is_not_converted_while_an_earlier_release_has_it_open`, `concurrent_commands_convert_one_inbox`.
