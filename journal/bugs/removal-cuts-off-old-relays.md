# `cascade remove` wrote a directory that running relays could not read

**Found.** A model tester of the authority suspected it from the code, and a test reproduced it.

**Cause.** The first ended cascade raises the directory's format to 4. Relays of 0.3 then keep their version for good,
although their statuses had shown the release.

**Fix.** The command refuses if f+1 members of a remaining group report an earlier release, also with `--force`. A dead
cascade can go on standby until they have upgraded.

**Cost.** The command also asks the relays of the other cascades. It cannot see the releases of sources and newsrooms.

**Test.** `no_cascade_ends_while_three_members_of_a_group_cannot_read_format_4`.

**Independent check.** A model tester ran the command on a machine that reached no relay, and it passed. `publish`, which needs
their answers, now repeats the check (`ended_cascade_is_not_published_to_relays_of_0_3_that_did_not_answer_its_removal`).

Release 0.5 deleted this code and its tests, since it no longer runs beside programs of 0.1 to 0.3.
