# The peak on seven cascades

## Question

One cascade carries 3,000 tips/s between machines. Do seven carry 20,000 together, with real clients' connections, 4,000
newsrooms that each follow all seven, and every kind of fault? If not, what makes the last tips late: a fault, a slow
machine, or the load generator? One machine can run neither the 147 relays at that load nor their clients.

The smallest cluster that answers this has a machine for each relay, and twice the cores that the clients need. A first,
short run overrides the rate, so that its table can choose the work on the default rate.
