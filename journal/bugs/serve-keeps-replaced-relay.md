# `serve` kept its connection to a replaced relay

- **Found by:** a model tester who followed earlier leads.
- **How it showed:** It reported an outage with 5 of 7 members up.
- **Cause:** A new descriptor did not discard the connection.
- **Fix:** A changed identity or address does.
- **Test:** `follower_leaves_the_relays_that_the_directory_has_replaced`.
