# A mirror can split the sources while a version spreads

**Found by** a model that compared the promises with the threat model. The promise had been narrowed without a test.

**Cause.** A cascade takes packets once its own members have the version that activates it. A mirror can give that
version to them and to some sources first. The others stay in the old cascade until its relays have it too, which takes
[up to 17 s](../directory-views.md) among 1,008 relays in a model.

**Not fixed.** The new cascade would have to wait until the entry groups of all others confirm the version. A dead cascade
would then block the activation that replaces it, and a timeout would restore the split.

**An attempt in the source.** While the epoch's keys named an earlier version than its own, a source asked the cascades that its
version had closed, and stayed in one that still took packets under the earlier version. That passed the expected failure and the
other source tests, and was not kept. On mock relays, one stalled standby cascade raised a send from 0.1 s to 7.6 s. That would
hit every packet for an epoch after each publication, and a page that misses batches is easier to trace. A mirror that can stall
the old cascade for one source would still move it. And the activation of a second cascade still split the sources: 6 of 8 with
the new version went there.

**Test.** `known_issue_mirror_splits_the_sources_while_a_version_spreads`.
