# Unsigned uploads kept a relay from a new directory version

**Found by:** a model tester of privacy.

**Symptom:** Under 250 concurrent uploads, a relay still had the old version after 100 s, and 36 of 44 saved tips were
undelivered.

**Cause:** Uploads and the relay's own downloads waited for one lock, and the wait counted toward the download's
timeout. Each rejection took 0.3 s, because up to 6,400 endorsements by the uploader's own keys were checked first.

**Fix:** Downloads have a lock of their own. Signatures are checked from the pinned keys forward, and the earlier
endorsements last. The stall itself is in
[member-without-directory-stalls-group.md](member-without-directory-stalls-group.md).

**Test:** `relay_downloads_a_version_while_uploads_are_queued`,
`signatures_of_the_pinned_keys_are_checked_before_those_of_earlier_sets`.
