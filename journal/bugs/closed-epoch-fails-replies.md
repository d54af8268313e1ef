# Gateways that offered a closed epoch made replies miss their round

- **Found by:** a model tester with patched, cheating relays.
- **How it showed:** `fetch` failed at 2 of 6 newsrooms.
- **Cause:** A newsroom trusted one member's proof of an epoch, also for its retry.
- **Fix:** It requires f+1 members to name the epoch.
- **Cost:** Three connections instead of one for each check.
- **Test:** `two_gateways_cannot_offer_a_closed_epoch_for_a_reply`.
