# `publish` missed a fork below its newest version, and saved tips vanished

**Found by** a model tester of the operators' tools, with relays as separate processes.

**How it showed.** Versions 2 and 3 never became public, and the relays had another version 2 from an earlier backup. `publish` wrote
version 4 from the first copy without a warning. It omitted the relays' new cascade, and `fetch` printed none of three saved tips.

**Cause.** `publish` compared the relays' digests only for its own newest version. Relays with a lower one counted as merely behind.

**Fix.** It compares the newest version that f+1 members of a group have. It also refuses if `versions/` lacks that one, or if the
newest local version omits one of its cascades, or removes one that is not draining there (a model checker lost tips
without that last condition). Otherwise a repair that left the fork's version 3 in `versions/`, at
the output or on a mirror would lose the same tips.

**Cost.** After a restore that took a version from a mirror and skipped its predecessor, `publish` refuses until a group has that version.

**Tests.** `unpublished_versions_do_not_replace_an_earlier_version_of_the_relays`,
`unpublished_version_at_the_output_does_not_remove_an_active_cascade`.

**Other instances.** `qmix status` has only one version, and shows relays with a lower one as outdated. Relays still accept a version
that omits a cascade, because authorities before 0.4 ended a cascade's service that way.
