# After damage to the inbox's network identifier, no source could read a published reply

- **Found by:** a model tester of the clients, who flipped one bit of `keys.network` between a `fetch` and a `reply`.
- **How it showed:** Every command exited with 0 and the reply was `published`, but its source found none.
- **Cause:** `reply` has no configuration, and sealed the reply for the unchecked column. The next `fetch` repaired the column silently,
  and posted the reply.
- **Fix:** `fetch` and `serve` store a hash of the directory's identifier in `key_file`. A reply is refused, with exit code 1, while the column
  differs from it. The error says that `fetch` or a restart of `serve` repairs it. Sealing the reply again during that repair would miss one
  that a running `serve` has posted.
- **Cost:** None measured. An upgraded inbox has the hash only after its first `fetch` or `serve`.
- **Test:** `reply_is_not_sealed_for_a_damaged_network_identifier`.
- **Other instances:** The reply key and the text, which are the seal's other inputs, have checksums.
