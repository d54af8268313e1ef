# One flipped bit outside the tips blocked an inbox, also after a restore

**Found by** a model tester of the clients. In each case the salvage copied the changed value, or did not run.

| The bit was in | How it showed | Fix |
|---|---|---|
| A notice | The page, `fetch` and `dismiss` failed. | One notice that tips may be missing replaces the damaged table or row. |
| The cell count of the empty `data_key` | An inbox without a passphrase needed one. | A short value is no key if the other copy's table is empty. |
| A search revision | `list`, `export` and the page failed. | The table is [created again](faults-of-the-print-cursor.md). |
| The public key or the network | The inbox belonged "to another key or network". | A value that differs from the expected one in at most 8 of 32 bytes is corrected. A checksum would need a new format. |
| The type of a hash or a record | The inbox could not get a passphrase. | The encryption takes the bytes of any type. |
| One copy of a backup's secret key | `restore` refused the backup. | It takes the copy that decrypts, or that the key file or the list of keys confirms. |

**Cost.** The other notices are lost with a damaged one.

**Test.** `damaged_notice_is_reported_until_it_is_dismissed`, `false_row_of_a_data_key_requires_no_passphrase`,
`damaged_revision_stops_no_search`, `changed_network_or_public_key_is_repaired`,
`changed_type_of_a_column_does_not_prevent_a_passphrase`, `backup_with_one_damaged_copy_of_the_key_restores`.
