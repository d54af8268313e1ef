# A lost epoch archive kept a restarted member recovering

**Found by:** a model tester of the core's fixes.

**Symptom:** After one archive was deleted at all members, and with one member down, a restarted one showed as
recovering for the 30 s observed.

**Cause:** The download failed after 3 answers of "absent", but marking the epoch as lost needs 4 in one round.

**Fix:** The download waits for the outstanding answers while they can still make the epoch lost.

**Cost:** A silent member can then delay one download by its timeout of 15 s.

**Test:** `lost_archive_keeps_no_member_recovering_while_another_is_down_and_answers_are_apart`.
