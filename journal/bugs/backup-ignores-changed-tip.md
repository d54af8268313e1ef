# `backup` succeeded for an inbox with a changed tip

**Found by:** a model tester of the newsroom's fixes.

**Symptom:** After one flipped bit in a text, `backup` exited with 0, so a job could discard the only good backup.

**Cause:** It ran only SQLite's integrity check.

**Fix:** It also verifies every tip's hash, writes the file, and exits with 1.

**Cost:** One more read of the inbox.

**Test:** `backup_reports_a_changed_tip`.
