# A reactivated cascade gave receipts for a retired mailbox

**Found by:** a model tester of earlier leads.

**Symptom:** Four of four sources with an old cache and a slow link got receipts for a mailbox that was retired without
`--force`.

**Cause:** A drained cascade ended no epoch, so its keys kept naming the version of its drain. `mailbox retire` took it
for final.

**Fix:** A drained cascade ends epochs until its keys name a closure, and `mailbox retire` checks it like an active one.

**Independent check:** If a later group got the closure late, the drained cascade used up its six early ends, and
`mailbox retire` never passed. While its keys are behind, it now also ends epochs on the regular timer
(`drained_cascade_ends_epochs_until_a_late_group_has_a_closure`).

**Cost:** Once a directory has a closed or retired mailbox, each new version ends two epochs early in every cascade.

**Test:** `keys_name_a_closure_within_a_minute_even_in_a_drained_cascade`.
