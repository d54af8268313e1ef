# An early dealing and two disk losses ended all key changes

**Found by.** A model tester of cheating members, with a patched cheater among unchanged relays.

**How it showed.** The cheater had four members confirm a dealing for the next reseed a day early. Two of them later
lost their disks, one after the other. The decided seeding then needed a contribution that nobody had, and no epoch
ended again.

**Cause.** A confirmation promises to store the contributions until the seeding is decided, but a member confirmed at
any time, and counted as recovered without them.

**Fix.** A member confirms a dealing only while its reseed is due. A member that lost its disk during that time is
recovering until the seeding is decided and it has its seeds. Fetching undecided dealings was the alternative, but they
carry no signature, so cheaters could fill the store with false ones.

**Cost.** A member that is wiped while a reseed is due can be recovering until the next batch. A dealing that was
certified early under 0.3 stays valid until the first reseed after the upgrade.

**Test.** `dealing_is_not_confirmed_before_its_reseed_is_due` and
`wiped_member_is_recovering_until_the_seeding_that_it_may_have_confirmed_is_decided` fail without the fix.

**Other instances.** The other signatures that promise storage are block acknowledgements, acceptances and batch
signatures. A member's abstention outlasts the first two, and the status covers the data of all three.
