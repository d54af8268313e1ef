# Disks that failed between batches caused no refusal

**Found by** a model tester of the core, with relays as separate processes.

**How it showed.** On an idle cascade, every fsync of three exit members failed with EIO. They showed as healthy, and 10 of 11
tips got receipts.

**Cause.** The relay syncs one byte every second to notice a hung disk, but ignored that sync's error.

**Fix.** The error suspends the members, like that of any other write. A full disk or quota is exempt, since a
suspended member would delete nothing from it.

**Cost.** One failed sync suspends the members for 2 s.

**Tests.** `idle_member_is_suspended_while_syncs_fail`, `probe_records_no_write_error_for_a_full_disk_or_quota`.
