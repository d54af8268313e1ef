# An open tab continued with another network

**Found by** a model tester of the clients, by reading. Two configurations in one directory share their outbox. If the
source stopped the page of one network and started that of the other, the first one's tab continued with it. A draft that the
source then sent went to the newsroom of that name in the other network, if there was one.

**Cause.** The file of the page's addresses depended on the outbox and the route, but not on the network.

**Fix.** The file names its network, and a run for another network ignores its addresses and keys. The inbox page uses the same code.

**Cost.** That run replaces the file, so the first tab does not continue when its own network's page starts again. A file of an earlier
release names no network, and the first run after the upgrade accepts it, so that open tabs outlast the upgrade.

**Test.** `test_open_tab_does_not_continue_with_another_network_of_its_outbox`.

**Other instances.** Outbox entries name their network. The downloadable program has a directory for each network.
