# `backup` refused the successor of a lost key

- **Found by:** a model tester who followed earlier leads.
- **How it showed:** Exit code 2, until the key was listed and a `fetch` had run.
- **Cause:** Only a bound key counted as the owner's.
- **Fix:** The inbox keeps a hash of its key file's path, and a new key at that path counts too. Another mailbox's key
  is still refused.
- **Cost:** It needs one earlier `fetch` or `serve` of this release.
- **Test:** `test_successor_of_a_lost_key_is_backed_up_before_it_is_listed`.
