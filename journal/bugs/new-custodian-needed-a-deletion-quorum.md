# New members of a custodian could not refill while two holders were down

**Found.** A model tester of the operator's tools removed a cascade whose successor shared four exit relays, and killed
two of those. A new mailbox's saved tip was unreachable.

**Cause.** A mailbox without an acknowledgement gave an empty store the floor 0. Its refill started at a deleted batch
and needed f+1 peers to say so, but only two knew.

**Fix.** A floor now also rises to the last batch that a certificate proves to predate the mailbox. So every member
derives the same floor from signed data. A download starts again when a floor passes its first batch.

**Cost.** None.

**Tests.** `empty_store_finds_the_floor_of_a_new_mailbox_without_a_deletion_quorum`.
