# An idle `serve` did not download a damaged tip again

- **Found by:** a model tester of the clients.
- **How it showed:** On a network without batches, the page showed "166 batches to go", and the tip was not replaced in 60 s.
- **Cause:** A follower compared its cursors with the inbox's only after a new segment.
- **Fix:** It also does so every 5 s.
- **Test:** `follower_notices_a_damaged_tip_without_a_new_batch`.
