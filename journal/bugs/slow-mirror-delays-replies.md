# A slow mirror could delay the first download of replies by 28 minutes

**Found by** a model tester of the operators' tools, by reading. A test reproduced it with 450 files.

**Cause.** A mirror had 60 s for each 72 files, and no limit in all. 2,016 files are 28 such chunks.

**Fix.** Each mirror has 5 minutes for one cascade's files. The next mirror, or else the exit members, serve the rest.

**Cost.** A client whose own link needs longer also moves to the exit members, where a flood can delay it. At the largest documented size of
57 MB, that is a link below 1.5 Mbit/s (calculated). A shorter limit would move most clients that use Tor, since 2,016 files take 168 round
trips. So a mirror can still delay replies by those 5 minutes, during which the client says that it is still downloading.

**Test.** `mirror_that_is_just_fast_enough_for_each_chunk_is_left_after_five_minutes`.

**Other instances.** The directory's download has a limit of 120 s, and is hedged. Requests to exit members are hedged.
