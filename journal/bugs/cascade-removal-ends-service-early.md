# `cascade remove` ended a cascade's service while restored inboxes needed it

**Found by:** model testers of the operators' tools and of the newsroom.

**Symptom:** Without a custodian, because the shared exit relays had other indexes or had just restarted, the command
ended the service at once. A restored inbox then lacked a saved tip, and reported no gap.

**Cause:** The fallback required only that every newsroom had fetched, and the directory forgot an ended cascade.

**Fix:** The service ends only once 2f+1 complete stores retain none of the cascade's batches. The directory keeps its
identifier and last batch, from which an inbox reports a gap.

**Later failure:** The first test then failed once, because the command succeeded. A store that has not seen the
acknowledgements counts its pages as unfetched and not as retained, and so counted as having none. That cause is from
reading. Such a store no longer counts (`retention_ends_only_with_five_stores_that_have_the_acknowledgements`).

**Cost:** A cascade without a custodian runs for a week after its last fetch. A directory with an ended cascade has
format 4, which release 0.3 cannot read.

**Test:** `absent_newsroom_and_lying_relay_neither_block_a_replacement_nor_cost_a_tip`,
`replacement_is_a_new_cascade_and_identifiers_are_never_reused`, `vector_has_ended_cascades_that_the_signature_covers`.
The first test ended the service right after the last fetch; it now requires a refusal there, and ends it after the
retention.
