# A damaged page prevented the backup, and a damaged row id lost its tip

- **Found by:** model testers who flipped bits in inboxes.
- **How it showed:** After damage to the header of a page, or of a row in another table than `tips`, `backup` wrote no file.
  After bit 7 of a row id had flipped, it said "7 tips", and the restored inbox had 6 for good, although the relays had
  all. A raised row id also made `fetch` print a tip again without `may_repeat`.
- **Cause:** The copy was repaired in place, by statements that read or free every page of a table. Lost tips were
  requested only if the table had fewer rows than its index, and by the ids in the table.
- **Fix:** The readable rows of every table go into a new database. A table is read from both ends up to the damage, and
  in between by the ids of its index. The hashes in `tip_entries` then identify the renumbered tips, and every other
  tip that they and the index list is requested. `fetch` marks a tip whose number the index lacks.
- **Cost:** A damaged inbox is rebuilt in memory, as before. The rows of a damaged page are not recovered from the file,
  nor are those below a damaged interior page. With two damaged pages of `tip_digests`, the hashes of deleted tips
  between them are lost, so a replay could bring such a tip back.
- **Test:** `restored_inbox_has_each_tip_once_after_damage_to_a_row_id`,
  `restored_inbox_has_each_tip_once_after_damage_to_the_page_of_any_table_or_index`,
  `backup_has_the_tips_before_between_and_after_damaged_pages`, `inbox_with_a_damaged_page_header_has_a_backup`,
  `printed_tip_with_a_raised_row_id_is_not_printed_again_without_a_mark`.
- **Other instances:** A damaged page of either copy of the data key kept the inbox from opening, and one of `key_file`
  failed the check of its owner. Both are now skipped.
- **The list of keys:** If it is unreadable, `backup` accepts any key file that is not known as another mailbox's. The next
  follower adds the keys again, perhaps under other ids. So the salvage drops their cursors, which can report a false gap,
  and their threads show as those of a replaced key
  (`inbox_whose_list_of_keys_is_damaged_has_a_backup_and_gives_no_key_the_records_of_another`,
  `changed_length_of_the_network_or_the_public_key_prevents_no_backup`).
- **The schema:** Each command compares its texts with those of a new inbox, and restores a changed one
  (`changed_text_in_the_schema_is_repaired`).
- **Dismissed notices:** The first salvage gave them new ids, so they returned
  (`salvage_does_not_bring_a_dismissed_notice_back`).
- **Open:** That repair needs the rows of the schema, which alone say where each table starts. After damage to their page
  headers, row headers or page numbers, the inbox may not open
  (`known_issue_inbox_whose_first_page_is_lost_has_no_backup`). A prototype gave such a file the schema rows of a new inbox.
  That recovered an inbox that this release had created. But 21 of 27 root pages were wrong in one converted from format 4, and all after a
  `VACUUM`, and those then asked for a passphrase that they never had. A fix must recognise each table by its content.
