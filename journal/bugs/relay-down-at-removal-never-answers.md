# An entry relay that was down at a cascade's removal never answered for it

**Found by** a model tester of the operators' tools, with relays as separate processes.

**How it showed.** One entry member was replaced, and two others rebooted while `cascade remove` was published. `source resume`
then said that the relays could no longer tell whether they took its tip.

**Cause.** The file that lets the archives answer was written when a running, drained member got the version. A relay that
starts with that version has no such member.

**Fix.** The member writes the file when it drains, and deletes it when it returns to service. While the directory lists the
cascade, a relay whose member does not run answers `Pending`, since the archives may be incomplete.

**Cost.** A relay that was down at the removal does not log that the cascade's directory can be deleted.

**Test.** `drained_entry_member_that_is_down_at_the_removal_answers_from_its_archives`.
