# One stalled exit member delayed `fetch` by a minute

- **Found by:** a model tester who checked a record of clients' requests.
- **How it showed:** With two paused members and a posted reply, a tip was printed 132 s after its receipt.
- **Cause:** A reply file was requested from one member at a time, with a timeout of 60 s.
- **Fix:** After 2 s, or twice the previous download's time, the next member gets the request too, up to f+1.
- **Cost:** Up to f further copies of the first download on a slow link.
- **Test:** `stalled_member_delays_a_reply_file_by_less_than_the_delivery_bound`.
- **Other instances:** Sources use the same code.
