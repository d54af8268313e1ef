# Seconds of low disk space ended a member's retention for good

**Found.** A model tester of the core left each exit member with 3 GiB for 5 s, one at a time. Afterwards all seven were
healthy and had 16 GiB, but a restored inbox got a gap instead of its tip.

**Cause.** A deletion for lack of space raised the bound below which a member refills nothing, just as an expiry does.

**Fix.** The store notes a shortage, in memory and as the empty file `space-shortage`. Once its free space exceeds twice the
reserve plus twice the retained data, it resets the bound and refills like a member with a new disk. The factor keeps a member
whose space stays short from refilling and deleting the same pages in turn. The peers' history of floors still expires the
refilled pages.

**Cost.** After a shortage, a member downloads up to a week of pages, and is recovering until it has them. A member that stays
under that threshold does not refill. Like a wiped member, one with a shorter retention than its peers also gets pages that it
had expired: for seconds, or for another period if the peers have no history of that age
(`known_issue_shortage_brings_back_a_batch_that_had_expired`). Starting above the last expired file would avoid that, but would
lose the pages that were acknowledged late.

**Tests.** `batch_that_was_deleted_for_lack_of_space_is_refilled_also_after_a_restart` and
`refilled_page_that_was_deleted_for_lack_of_space_is_refilled_again` fail without the fix.
`member_with_little_space_does_not_refill_what_it_has_deleted` guards the threshold.

**Independent check.** A model tester found that the member then withheld its answer from a restored inbox for as long as two
peers were down, which stopped that inbox. The batches that it has reported as deleted now count as settled before the refill
(`member_reports_its_deletion_after_a_shortage_while_two_peers_are_down`).
