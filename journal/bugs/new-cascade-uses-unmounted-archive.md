# A new cascade archived below an empty mount point

**Found by** a model tester of the operators' tools, with relays as separate processes.

**How it showed.** A cascade was added while a relay's archive disk was not mounted. Its store moved pages to the file system below the
mount point, where the next `mount` hid them.

**Cause.** Each store had its own record of the mount point, and a new store has none.

**Fix.** The record is also in the data directory. A store that finds the archive empty must pass the check against both.

**Cost.** One more small file, `archive-mount`. A relay that has lost its data directory still cannot know that the location was a mount point.

**Test.** `new_store_does_not_use_an_archive_whose_mount_point_is_gone`.
