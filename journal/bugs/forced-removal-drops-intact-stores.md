# `cascade remove --force` ended a service although the successor had intact copies

**Found.** A model tester of the operators' tools lost three exit members for good, and restarted the other four.

**Cause.** A store reports no complete batch until four peers have answered. The command took that for "no copy", found no
custodian, and had all unfetched tips deleted.

**Fix.** With `--force`, any cascade that shares an exit relay at the same position becomes the custodian, whatever that
relay reports.

**Cost.** Ending such a service takes a second `cascade remove`.

**Tests.** `custodian_needs_an_honest_copy_and_tolerates_a_crash_among_four_shared_relays`,
`replacement_is_a_new_cascade_and_identifiers_are_never_reused`.
