# A retained file with a future time blocked expiry

**Found.** A model tester of the exit group suspected it from the code, and a test reproduced it.

**Cause.** Files expire in the order of their batches, so one with a future time kept all later ones. When a lack of
space evicted it, its time became the horizon, and all other retained data was deleted.

**Fix.** Such a file counts as retained together with the next one whose time has passed. The stored times stay as they
are: a clock that is behind after a boot would otherwise make all files old.

**Cost.** None.

**Tests.** `file_with_a_future_time_neither_blocks_expiry_nor_takes_later_files_with_it`.

**Other instances.** A future time in the backlog's releases blocks nothing, since a later release covers its pages.
