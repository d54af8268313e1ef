# A slow request body took 4.4 KB of memory per byte

**Found by:** a model tester of privacy.

**Symptom:** 500 HTTP/1.1 connections that sent their bodies one byte at a time took a relay from 46 to 1,497 MiB in 14
s.

**Cause:** `collect()` keeps every frame, and each frame keeps an 8 KiB read buffer of hyper allocated. No budget was
charged.

**Fix:** Every request body goes through `read_upload`, which copies the frames and charges the budget.

**Test:** `incomplete_http1_body_counts_toward_the_budget`.

**Other instances:** The client had the same mistake: [slow-response-body-memory.md](slow-response-body-memory.md). The
remaining `collect()` in `server.rs` reads a response that the relay built itself.
