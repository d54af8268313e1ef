# One cascade between machines

## Question

One machine cannot carry 21 relays and real clients at 3,500 tips/s, and its emulated links delay only the relays'
traffic. So, with a machine for each relay and delays at packet level:

- Which rate does the faster cascade carry within 30 s, with silent members and with `flood` and `stall`?
- Where does a batch's time go at that rate, and how does 0.4 do on the same machines?

The smallest cluster that answers this has 21 machines for relays and 14 for clients.
