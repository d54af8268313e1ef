# The source's page gave wrong times, and sent a follow-up to another newsroom

**Found by** model testers.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A tip said "in a few seconds" for 73 s, and a long tip never named the time of its last part. | The page searched its list for a copy of the tip. That list is also not in the order of the queue. | The program reports each tip's index in its queue. | `test_waiting_tips_show_when_they_and_their_last_parts_leave` |
| A follow-up went to another newsroom without a warning. | A passphrase does not name its newsroom. | The page warns and asks if the answers are from another newsroom. Without an answer, it and `source send` say that they cannot check. | `test_follow_up_to_another_newsroom_needs_a_confirmation` |
