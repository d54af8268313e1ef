# An authority that was restored from a backup forked the directory

**Found by:** a model tester of the operators' tools.

**Symptom:** After a restore of files one version old, `publish` wrote a second version 2. The next version made the
relays drop an active cascade with a saved tip, and `qmix status` showed no problem.

**Cause:** `publish` trusted `versions/`, and everything else compared only version numbers.

**Fix:** Edits first archive a newer version from the mirrors. `publish` also asks the output file and the relays, and
refuses an outdated draft, a conflict that f+1 members of a group report, and a network that gives no answer. Relays
report their directory's digest, which `qmix status` compares. A chain of digests in the directory was rejected: sources
without a cache would still accept a fork, and readers on two branches could never meet again.

**Independent check:** A mirror that was restored from the same backup counted as proof while no relay answered
(`mirror_that_is_restored_too_does_not_confirm_a_draft`). The first answer, a record of the newest file's inode and time
of change, missed a disk snapshot. Nothing on the disk can tell a snapshot from the original, so every version after the
first now needs an answer from f+1 members of a group.

**Cost:** `publish` needs the relays. A change before a network's first start, or while all groups are down, needs
`--force`.

**Test:** `next_draft_continues_from_the_version_on_the_mirror`,
`version_that_only_the_relays_have_is_not_published_again`,
`disk_snapshot_with_its_mirror_does_not_fork_the_directory_while_no_relay_answers`.
