# A lost epoch archive keeps a restarted member recovering

**Found by:** a model tester of the core's fixes.

**Symptom:** After one archive was deleted at all members, and with one member down, a restarted one showed as
recovering for the 30 s observed.

**Cause:** The download fails after 3 answers of "absent", but marking the epoch as lost needs 4 in one round.

**Fix:** None yet, and no attempt was made. The download should wait for the outstanding answers.

**Test:** None yet.
