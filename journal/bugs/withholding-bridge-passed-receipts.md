# The tests' withholding bridge passed receipts after 38 s

- **Found by:** Reading, in search of the cause of one failure in 159 repeated browser tests on an overloaded machine. No log of that failure
  was kept, and 76 further runs at load averages of 200 to 400 all passed. So this cause is reproduced, but not proven to be that one.
- **Cause:** The bridge withheld only the responses on a WebSocket that had carried a packet. After eight posts without a receipt, a page sends
  inclusion queries, which are short and take other WebSockets. Their answers are a receipt. So the tip was rightly saved after 38 s, and
  `test_reload_and_second_tab_continue_with_the_same_packet` fails if a delivery takes that long while it expects a pending tip.
- **Fix:** The bridge reads the client's frames, and withholds the response to any HTTP request. The tip was then still pending after 91 s.
