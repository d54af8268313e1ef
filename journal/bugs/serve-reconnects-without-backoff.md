# With its exit group down, `serve` opened 20 connections a second

- **Found by:** a model tester of the clients.
- **How it showed:** The rate never fell, and through Tor each connection builds a circuit.
- **Cause:** Pages, certificate polls and probes each retried every member once a second, and a failed connection was
  replaced at the next request.
- **Fix:** The connection to a member has one backoff for all requests. One failure delays nothing. Further ones delay
  the next connection by 1 to 10 s, less a random part of up to half. Any response ends it. It depends only on failures,
  so its timing says nothing about tips.
- **Measured:** On a shared machine, two `serve` processes followed one devnet, each through a counting SOCKS5 proxy.
  The seven exit members were killed for 50 s, three times. Connections were counted in the last 30 s.

  | | Connections/s | From receipt to inbox, for a tip sent as the group returned |
  |---|---|---|
  | 0.4 | 25.6, 20.5, 21.2 | 4.5, 4.7, 4.9 s |
  | With the backoff | 1.3, 1.2, 1.3 | 4.3, 4.7, 4.9 s |

- **Cost:** A member that returns is used up to 11 s later, also by a relay that refills its buckets. The newsroom's
  stage of the delivery bound starts over 20 s after a receipt, so the bound does not grow.
- **Test:** `connections_to_a_member_that_is_down_back_off_to_ten_seconds`.
