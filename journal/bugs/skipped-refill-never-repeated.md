# A refill that was skipped for lack of space was never repeated

**Found.** A model tester of the exit group suspected it from the code, and a test reproduced it.

**Cause.** A member without space counted its retained batches as refilled. Once it had space, it stayed healthy without
them until a restart, and told restored inboxes that they were deleted.

**Fix.** It records the first skipped batch. With space, it is incomplete from there on until it has refilled them.

**Cost.** A member whose operator frees space can show as recovering again.

**Test.** `refill_that_is_skipped_for_lack_of_space_is_repeated`.

**Other instances.** A repair that was abandoned for lack of space is now repeated too.
