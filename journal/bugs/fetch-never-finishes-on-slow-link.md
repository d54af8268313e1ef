# `fetch` never got a tip at 2 Mbit/s or less

- **Found by:** a model tester of users' likely reports.
- **How it showed:** With 2 MiB waiting, every run downloaded 5.7 MB, stored nothing and failed after 30 s.
- **Cause:** The first request asked for 2 MiB, late requests went to ever more members, and every timeout counted only
  complete replies.
- **Fix:** A reader starts with one batch, and asks for as many as the link has carried in 8 s. Requests and `fetch`
  time out only while no member sends 256 bytes per second. While pages arrive, at most f+1 members get a request.
- **Cost:** Up to three more round trips at the start of a backlog. With more than f faulty members, one that sends
  useless bytes can hold a `fetch` for an hour.
- **Test:** `download_that_outlasts_the_stall_timeout_completes_and_starts_with_one_batch`.
- **Other instances:** Reply files fall back to one request at a time if hedged ones time out.
