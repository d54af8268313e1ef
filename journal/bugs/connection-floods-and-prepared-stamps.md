# One address could evict every source, and stamps could be prepared

**Found by** calculation, when stamps were designed. Both were listed as limits.

**Causes.** At its cap, the HTTPS port closed the oldest connection, whoever owned it. One machine that opened the cap's
number of connections during a source's post, which takes over 2 s with a stamp, evicted every source. That needs no TLS
handshake. A challenge lasted as long as its connection, so a small attacker could hash for days, and then fill a lane
with 30,000 stamps of a high level.

**Fix.** The port evicts from the IPv4 address or IPv6 /48 with the most connections. A stamp has level 0 from 10 s after
its challenge. The peer port's cap on handshakes had the same mistake, and uses the same queue. A source's packet is
too small to count in the budgets for large bodies.

**Cost.** During a flood, an address that many sources share, such as a Tor exit, keeps only as many connections as each
of the attacker's addresses. A post that takes over 10 s has no priority.

**What cannot be fixed.** Before it has posted, a source is an anonymous connection from an address that the relay has
never seen. A flood with one connection from each of as many addresses as the cap is the same input as that many sources,
so any rule that keeps a bounded number drops real ones with the same probability. The same holds for a flood from the
source's own Tor exit. An account or an invitation would tell them apart, and would identify the source. Work before the
handshake only moves the limit to the attacker's hash rate, like the stamps' own. Such a flood causes refusals, and no
loss. Nothing limits one address's rate of TLS handshakes, so those can still fill a processor.

**Tests.** `flood_from_a_few_addresses_evicts_no_other_connection`, `largest_prefix_loses_its_oldest_evictable_item`,
`stamp_that_was_prepared_long_ago_has_level_0`, and for the remainder
`known_issue_flood_from_as_many_addresses_as_the_cap_evicts_a_source`.
