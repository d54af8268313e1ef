# A refill could fill the disk of a relay with an archive

**Found.** A model tester of the exit group suspected it from the code, and a test reproduced it.

**Cause.** Downloads from the peers did not wait for the uploads to the archive.

**Fix.** With under 4 GiB free, the refill of a bucket waits while that bucket exceeds its quota.

**Cost.** A member with little space stays incomplete until its archive works.

**Tests.** `refill_waits_for_the_archive_while_space_is_short`.
