# The reader of replies accepted replaced authority keys

**Found by** a model tester of the operators' tools, by reading. Two tests reproduced it. A reader that had got the version with new
authority keys from the exit members later adopted a higher one that relied on the replaced keys. That takes a threshold of those keys
and a mirror that withholds the new version.

**Cause.** `ReplyReader::update_directory` compared only version numbers. Its callers had checked the successor, but against their
own older version. The reader also kept its version only in memory, so the rest of the program and later runs did not know it.

**Fix.** The reader requires a valid successor of its own version, and stores a version from the exit members in the directory's cache.

**Cost.** If the authority has forked the directory, the reader stays on its branch, as every other client does. An exit member can
now give a source a signed version before its mirror has it, as a gateway already could.

**Tests.** `reply_reader_refuses_a_version_that_relies_on_replaced_authority_keys`, `version_that_only_exit_members_serve_is_cached`.
The tests of the replies' order gave their reader an invalid successor, and now create a reader with that directory.

**Other instances.** The source's view and the newsroom's follower take their versions from one `DirectoryLoader`, which checks and caches them.
