# One change with the authority program of 0.2 cut the relays off from all later versions

**Found by:** a model tester of the operators' tools.

**Symptom:** After `mailbox add` with release 0.2, the relays refused that version and every later one, because cascade
0 had changed its parameters.

**Cause:** A release drops the named values that it does not know when it drafts, and `layer_order` must not change.

**Fix:** `versions/0.bin` has a header that earlier releases refuse, and they read all versions before they draft. This
release refuses to continue a version with unknown values. A working directory that 0.2 has already changed is not
repaired.

**Test:** `working_directory_has_a_version_that_earlier_releases_refuse`,
`version_with_a_parameter_of_a_later_release_is_not_continued`.
