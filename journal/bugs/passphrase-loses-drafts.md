# Setting the first passphrase lost the drafts of an open tab

- **Found by:** a model tester of the clients.
- **How it showed:** The form was empty after the restart.
- **Cause:** Drafts are kept by a digest of their thread, which the passphrase blinds.
- **Fix:** The page gets the digest before its blinding.
- **Test:** `passphrase_does_not_change_the_digest_of_a_thread`.
