# Sources read replies in the order of the newsroom's clock

- **Found by:** two model testers, independently.
- **How it showed:** After a clock correction, "Do not come" preceded "Meet at the station".
- **Cause:** Replies were sorted by the signer's time.
- **Fix:** They are sorted by reply cascade and epoch, which are certified.
- **Test:** `replies_keep_their_order_when_the_clock_of_the_newsroom_is_set_back`.
