# `publish` missed a fork below its newest version, and saved tips vanished

**Found by** a model tester of the operators' tools, with relays as separate processes.

**How it showed.** Versions 2 and 3 never became public, and the relays had another version 2 from an earlier backup. `publish` wrote
version 4 from the first copy without a warning. It omitted the relays' new cascade, and `fetch` printed none of three saved tips.

**Cause.** `publish` compared the relays' digests only for its own newest version. Relays with a lower one counted as merely behind.

**Fix.** It compares the newest version that f+1 members of a group have. It also refuses if `versions/` lacks that one, or if the
newest local version omits one of its cascades, or removes one that is not draining there (a model checker lost tips
without that last condition). Otherwise a repair that left the fork's version 3 in `versions/`, at
the output or on a mirror would lose the same tips.

A fork can also end a cascade that the public history has activated and drained again, which no comparison of two versions shows (a
model checker, by reading). So a version that only the output file has is not imported if it removes a cascade. A fork on a mirror is
public, and relays take it whatever `publish` does.

**Cost.** After a restore that took a version from a mirror and skipped its predecessor, `publish` refuses until a group has that version.

**Tests.** `unpublished_versions_do_not_replace_an_earlier_version_of_the_relays`,
`unpublished_version_does_not_remove_an_active_cascade`, `removal_that_only_the_output_file_has_is_not_imported`.

**Other instances.** `qmix status` has only one version, and shows relays with a lower one as outdated. Relays still accept a version
that omits a cascade, because authorities before 0.4 ended a cascade's service that way.

**Second independent check.** A model tester restored a backup whose relays had all left, on a machine without access to a mirror.
Nothing could then confirm the public version in the output file, and the refusal named no way on. It now says to copy that file into
`versions/`, which the tester confirmed. `publish` still compares that version with the relays'.
