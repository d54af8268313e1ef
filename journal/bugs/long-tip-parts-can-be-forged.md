# Others could add parts to a source's long tip

- **Found by:** a model tester of the newsroom's commands. Earlier reviews had recorded the thief's case as a limit.
- **How it showed:** The reader of an export completed a tip with its own text. So could the thief of a replaced key,
  who could also continue a thread that had no warning.
- **Cause:** Parts were joined by `tip_id`, count and reply key. Exports showed the only secret among them, and the old
  key opens all three. A key's age was the order in which the inbox had got it.
- **Fix:** Each part carries a manifest in its padding: the hashes of all parts, and the key for which the reply key was
  derived. Only equal manifests join, and the named key selects the thread. The inbox shows a hash of a long tip's
  identifier, which protects the parts of older sources from an export's reader. A key's age comes from the directory. A
  signature per part was rejected: it needs a further secret in the outbox.
- **Cost:** A part holds 1,838 bytes instead of 2,014, and the longest tip still has 9. Older newsrooms ignore the
  padding. The thief of the old key can confirm a guess of a whole later part, and can still forge parts for a source of
  release 0.3, which sends nothing that the thief lacks.
- **Test:** the tests in `crates/qmix-newsroom/tests/newsroom/forged_parts.rs`, and
  `every_part_of_a_long_tip_has_the_same_manifest`.
- **Check:** A checker found that a tip changed its `tip_id` when a part with a manifest joined one without. It now keeps
  it. See also `printed-long-tip-changes-its-id.md`.
- **Open, and no fix is possible:** For a source of 0.3, a part is a function of public keys, fresh randomness, its
  text, and the identifier, count and reply key that every part repeats. The thief reads those three in the first part,
  and so can produce exactly the entry that the source would for any text. The network hides the sender. So any inbox
  that joins the source's part also joins the thief's. Joining neither would split every such tip, which
  `parts_for_two_keys_join_in_a_thread_of_the_replaced_key_and_keep_their_replies` forbids, and the forged part would
  still arrive beside it. The test is `known_issue_thief_of_the_replaced_key_forges_a_part_for_a_source_of_0_3`.
