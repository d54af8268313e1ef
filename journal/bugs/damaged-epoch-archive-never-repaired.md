# A damaged epoch archive was never repaired

**Found by.** A model tester of the agreement and recovery, with relays as separate processes.

**How it showed.** After one flipped bit in an archive's data, the member answered `Unknown` for that epoch for a week,
and was shown as healthy.

**Cause.** The start verified only the file's index, and a query dropped its read error.

**Fix.** The member reads all archives after a start, and is recovering until it has. It then repeats that at up to 2
MB/s. An archive whose read fails, there or in a query, counts as missing and is downloaded again. The file is replaced
and never deleted, and counts again if a later read succeeds, so a passing read error loses nothing.

**Cost.** A restarted entry member is healthy only after it has read its archives, and reads up to 2 MB/s from then on.

**Test.** `unreadable_archive_is_fetched_again_without_a_query` fails without the fix.

**Other instances.** All other blobs, the records and the secrets are served from memory, so damage to them showed only
at the next start, when the copy in memory was gone. The relay now reads them every 20 s, large blobs less often, and
rewrites a damaged file from memory. `running_member_rewrites_its_damaged_files` tests that.
