# An open tab continues with another network

**Found by** a model tester of the clients, by reading. Two configurations in one directory share their outbox. If the
source stops the page of one network and starts that of the other, the first one's tab continues with it. A draft that the
source then sends goes to the newsroom of that name in the other network, if there is one.

**Cause.** The file of the page's addresses depends on the outbox and the route, but not on the network.

**Open.** No fix was attempted. The file could record the configuration's authority keys, and a run with other keys could ignore
its addresses. A separate `--outbox` for each network avoids it.

**Test.** `test_known_issue_open_tab_continues_with_another_network_of_its_outbox`.
