# `publish` told a forked authority to try again later, for ever

**Found.** A model tester of the authority suspected it from the code, and a test reproduced it with a mirror: the
earlier program published. The message with relays is known only from the code.

**Cause.** A newer public version that was no successor of the working directory's was dropped without a word. The
command then reported that the relays' version "could not be downloaded". If only a mirror had it, `publish` overwrote it.

**Fix.** `publish` refuses, and names the file in `versions/` that must be moved away.

**Cost.** None.

**Test.** `forked_working_directory_is_reported_and_can_be_repaired`.
