# After a change of network, `serve` got tips 35 s late

- **Found by:** a model tester of the clients.
- **How it showed:** With all open connections silently dropped, a tip arrived 34.6 s after its receipt.
- **Cause:** A connection counted as dead after 15 s of silence and 20 s without an answer to a ping.
- **Fix:** Both take 10 s. Through a proxy the total stays 35 s, since Tor circuits pause for longer.
- **Cost:** More pings on an idle connection. One that gets no whole frame for 20 s is replaced.
- **Test:** `tip_arrives_within_the_delivery_bound_after_a_change_of_network`.
