# One cheater made a member drop an archived object that it had repaired

**Found.** A model tester of the exit group's fixes suspected it from the code, and a test reproduced it.

**Cause.** If 2f peers have deleted the pages of a damaged object, the member asks each peer separately. Whoever served the
last page made it drop the object's index entry, also after another peer had supplied all pages and the object had been
archived again. A cheater that withheld the earlier pages thus destroyed one copy of them. The queue of skipped ranges
introduced this.

**Fix.** After one peer's answer, the entry goes only if a new download shows that the object is still damaged. Requiring all
pages from that peer would be simpler, but would discard the last page of an honest peer whose earlier ones have expired.

**Cost.** One download of the object for each peer that answers.

**Tests.** `cheater_that_serves_only_the_last_page_of_a_queued_repair_drops_no_intact_object`,
`last_page_from_one_peer_replaces_an_object_that_is_still_damaged`.

**Other instances.** The range also stayed marked as beyond repair until a restart, so later damage to it was ignored. A
complete answer now clears that mark. Nothing else that one peer sends deletes anything.
