# A mirror can split the sources while a version spreads

**Found by** a model that compared the promises with the threat model. The promise had been narrowed without a test.

**Cause.** A cascade takes packets once its own members have the version that activates it. A mirror can give that
version to them and to some sources first. The others stay in the old cascade until its relays have it too, which takes
[up to 17 s](../directory-views.md) among 1,008 relays in a model.

**Not fixed, and no code was tried.** The new cascade would have to wait until the entry groups of all others confirm the
version. A dead cascade would then block the activation that replaces it, and a timeout would restore the split.

**Test.** `known_issue_mirror_splits_the_sources_while_a_version_spreads`.
