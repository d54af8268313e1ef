# Refilled pages and retained files together can exceed half of the free space

**Found.** A model tester of the exit group's fixes suspected it from the code, and a test reproduced it. It is not fixed.

**Cause.** A refill stops at half of the space beyond 4 GiB, but the limit on retained files does not count the backlog's
pages. The files then take half of the rest. Everything retained is still deleted before the last 4 GiB are used.

**Why it stays.** Pages expire by the hour of their acknowledgement, which for a refill is that of the refill. If they counted,
the first new file after a large refill would delete all of them, and so would the return of a newsroom with a large backlog.
That would trade tips for restored inboxes against space that nothing else has asked for.

**An attempt.** Files and local pages were deleted in the order of their acknowledgement until both together fit, and a release
only from its lowest batches on. A refill then lost just its oldest batch to a new file. But
`lack_of_space_deletes_the_oldest_retained_data_and_nothing_unacknowledged` failed: the member no longer kept its newest file, which
fits. By that order, pages that a newsroom acknowledges late evict every earlier file before any of them is deleted. The order of
batches would instead delete a returning newsroom's tips right after their download, when a lost inbox needs them most. Both lose
tips that are kept today, so the code was not kept.

**Test.** `known_issue_refilled_pages_and_retained_files_take_at_most_half_of_the_space`.
