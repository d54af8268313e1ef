# `fetch` prints nothing while it reaches only two exit members

**Found by:** a model tester of the newsroom's fixes.

**Symptom:** With five members rejected and other tips in the bucket, `fetch` printed nothing for 130 s. Release 0.3
printed the tip and reported the outage after 30 s.

**Cause:** The fix for slow links extends `wait_until_caught_up` whenever any member sends pages, although the latest
batch needs f+1 answers.

With the five members' packets dropped, it printed no tip at all. A reader starts with small requests, and each went to
silent members first. Their pending requests raise the hedge delay, so the reader hardly reached the other two.

**Fix:** Pages extend the wait for f+1 answers only until the batches that were known after 30 s are stored, and for 30 s
more. A member that has sent no byte 1.25 s after its first request is asked for pages last. That order is not kept, so
it does not move readers to nearby members.

**Cost:** None measured.

**Test:** `new_batches_from_one_member_do_not_delay_the_report_of_an_outage`,
`members_that_never_answer_are_asked_for_pages_last`.
