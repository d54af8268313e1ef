# `mailbox retire --replaced` passed one epoch early

**Found by:** a model tester of earlier leads.

**Symptom:** With the exit group down across an epoch's end, 17 of 72 saved tips never reached the inbox, and no gap was
reported.

**Cause:** The command derived the first closed epoch from the exit group's certificates. Sources keep a replaced key
until the certificates of all groups name its successor.

**Fix:** Entry members report the first epoch whose keys all name their current version, and the newsroom must have
fetched every earlier one. Of the claims, the (f+1)th lowest counts.

**Cost:** After a further version, or a restart of most entry members, the newsroom has to fetch once more.

**Test:** `replaced_key_is_not_retired_before_the_entry_group_names_its_successor`,
`status_names_the_first_epoch_of_the_version_of_the_keys`.
