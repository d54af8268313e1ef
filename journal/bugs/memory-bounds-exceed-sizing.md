# The documented memory bounds exceeded the sizing table

**Found by:** a model that read the project's records.

**Symptom:** Unsent responses and pending writes could each take 1 GiB, HTTP/2 streams 512 MiB, and 30,000 connections
more, on a machine that the table sized at 1 GB. This was computed, not run.

**Cause:** Each bound was chosen alone, and none depended on the machine.

**Fix:** The limits for connections, bodies and streams are shares of the machine's memory, and pending writes may take
256 MiB. `docs/architecture.md` adds the bounds up.

**Independent check:** 15,000 HTTP/2 streams with 235 empty headers and an unfinished body took 52 KiB each, and were charged
16. Headers are now dropped before the body is read, and a body counts from 4 KiB (`request_keeps_no_header_while_it_waits`).

**Cost:** The sizing table asks for 4 and 8 GB instead of 1 and 4. Bounds that fit in 1 GB would not hold the
connections of 4,000 newsrooms. A relay with 4 GB keeps 7,629 connections instead of 30,000.

**Test:** `limits_follow_the_memory_from_4_to_16_gb`, which tests the new function and so has no run without the fix.
