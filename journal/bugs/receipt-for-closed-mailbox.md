# A source got a receipt for a closed mailbox

**Found by:** a model that read the project's records; a model tester of earlier leads reproduced it.

**Symptom:** With an old cache, 1,000 mailboxes and a downlink of 128 kbit/s, `source send` to a closed mailbox exited
with 0. A mirror and a cheating gateway could cause the same for 20 minutes.

**Cause:** The source went on when the download of the gateway's newer version timed out, since that claim is unsigned.
Keys named a closure only after two regular epochs.

**Fix:** The source asks the other members, and refuses the tip if f+1 offer a version that does not arrive. Epochs end
early until the keys name a closure. In that minute, the source relies on
[the versions of f+1 members](one-gateway-decides-health-check.md).

**Other instances:** The Python client had the same rule (`test_version_that_three_members_offer_is_required`).

**Cost:** A source on a slow link is refused until it has downloaded a new version.

**Test:** `source_posts_nothing_while_a_version_that_most_members_have_does_not_arrive`,
`keys_name_a_closure_within_a_minute_even_in_a_drained_cascade`.
