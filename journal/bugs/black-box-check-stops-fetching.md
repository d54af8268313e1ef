# The black-box check stopped fetching after a short outage

**Found by** a model developer, in a run with seed 703972 that ended with 263 tips unfetched, although the buckets held them.

**Cause.** During an outage of the exit group, `fetch` exits with 1. After 30 s it says that the group "did not answer".
If the outage starts just before its last request, it says that "no exit group confirmed" the directory. The check knew
only the first message, and did not start that mailbox's `fetch` again.

**Fix.** It starts `fetch` again after either message. Any other error still fails the run, and so does a saved tip that
is late or never fetched. The check also no longer sets `admission_rate` from a table of release 0.3: the relays derive it.

**Test.** The black-box check itself.
