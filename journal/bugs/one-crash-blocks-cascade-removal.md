# With four shared exit relays, one crash blocked `cascade remove`

**Found by:** a model tester of the operators' tools.

**Symptom:** The command failed while a newsroom was absent. With `--force` it assigned no custodian, although three
relays had everything.

**Cause:** A custodian needed four complete answers, however many relays it shared.

**Fix:** It needs all but f of the shared relays, at least f+1 and at most 2f. `--force` takes any copy. With two of
four shared relays down, no answer proves an honest copy, so the authority must add a cascade that shares five.

**Test:** `custodian_needs_an_honest_copy_and_tolerates_a_crash_among_four_shared_relays`.
