# A slow response took 7.5 KB of a relay's or client's memory per byte

**Found by:** a model tester of privacy.

**Symptom:** A member that claimed a newer directory and sent it one byte at a time made honest relays grow by 1.1 GB.

**Cause:** `read_body` used `collect()`, which keeps the read buffer of every frame.

**Fix:** It copies each frame into one vector.

**Test:** `body_retains_no_frame`.

**Other instances:** Downloads from mirrors already copied their chunks. No other client collects a body.
