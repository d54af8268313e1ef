# The bucket store of an earlier network deleted a new network's tips

**Found.** A model tester who followed up leads moved relays to a new network and kept their `buckets`. They were
healthy, and 0 of 3 saved tips arrived.

**Cause.** The store verified its saved certificates and acknowledgements, but used the floors that came from them
unchecked.

**Fix.** If a store has certificates, and none of them and no acknowledgement is valid for the cascade, the relay leaves
it as it is and uses `buckets.<network>`. This also recognizes stores of earlier releases, which a recorded name would
not, and a relay that returns to the first network finds its data.

**Cost.** The old store takes space until the operator deletes it. The log names it.

**Tests.** `store_of_another_network_is_neither_used_nor_changed`.

**Other instances.** Archive paths contain the network, and reply files are verified when they are loaded.
