# A long tip that 0.3 had printed incomplete got another `tip_id`

- **Found by:** a model tester of the newsroom's fixes.
- **How it showed:** A script saw the incomplete and the complete tip as two.
- **Cause:** The fix for forged parts shows a hash of every long tip's identifier, and 0.3 printed the identifier itself.
- **Fix:** The conversion keeps the identifier of an incomplete tip whose output 0.3 has recorded. A tip with several
  parts may have been printed under an earlier number, so it keeps its identifier if any vanished tip before it was.
- **Cost:** The reader of an export can add a part to such a tip, if it has no reply key, as with 0.3. An identifier
  that only `list` or `export` of 0.3 has shown still changes, since they record nothing.
- **Test:** `incomplete_tip_that_0_3_has_printed_keeps_its_identifier`.
- **Open, and no fix is possible:** A model tester of the operator's tools saw the identifier change after the restore of a
  backup that predates the tip. Within 0.4 it does not (`long_tip_has_the_same_identifier_in_every_inbox`). But take two lost
  inboxes with that backup, one upgraded before the tip arrived and one after. They printed different identifiers, and the
  backup and the relays are the same for both, so a restored inbox is wrong for one. Printing both identifiers would let the
  reader of an export [forge parts](long-tip-parts-can-be-forged.md) again. The repeat has `may_repeat`
  (`known_issue_long_tip_that_0_3_has_printed_gets_another_identifier_after_a_restore`).
