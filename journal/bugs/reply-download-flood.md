# One address could delay every source's download of replies

**Found.** It was a documented limit, with a test.

**Cause.** All clients' requests for reply files waited in one queue, so a flood's requests came before a source's.

**Fix.** Each address prefix has at most one request in that queue. Prefixes share 4,096 slots by a keyed hash, so the relay
stores no address.

**Cost.** Sources behind one address, such as a Tor exit, share one turn.

**Test.** `download_does_not_wait_behind_a_flood_from_another_address`.

**What remains.** A flood through the source's own Tor exit sends the same requests from the same address, so no relay can
prefer the source (`known_issue_download_does_not_wait_behind_a_flood_of_downloads`). A flood from many addresses takes
their share. Web mirrors serve the files without this queue.
