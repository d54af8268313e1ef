# `fetch` prints nothing while it reaches only two exit members

**Found by:** a model tester of the newsroom's fixes.

**Symptom:** With five members rejected and other tips in the bucket, `fetch` printed nothing for 130 s. Release 0.3
printed the tip and reported the outage after 30 s.

**Cause:** The fix for slow links extends `wait_until_caught_up` whenever any member sends pages, although the latest
batch needs f+1 answers.

**Fix:** None yet, and no attempt was made. The fix for slow links stays, since without it a slow link never got a tip.

**Test:** None yet.
