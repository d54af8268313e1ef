# `source send` posted a follow-up that the page held back

**Found by** a model tester of the clients. With the page closed, the `send` of another tip posted every waiting tip of
one packet at once, without cover and without the time to discard it.

**Cause.** `send` resumed all entries, and only the page's scheduler knew of tracing risks.

**Fix.** `send` continues only posted packets and the tips of commands. `resume` sends a page's tip only if the directory
shows no tracing risk. It cannot know of an overload that has just ended.

**Tests.** `test_send_of_another_tip_leaves_a_waiting_tip_to_the_page`,
`resume_sends_no_tip_that_the_page_would_hold_unless_a_command_repeats_it`.
