# After one flipped bit, a reply went to another source, or none could be sent

**Found by** a model tester of the clients, with flipped bits in the table `threads` and its index.

| How it showed | Cause | Fix |
|---|---|---|
| The reply to source 3 was sealed for source 2. Or source 3's follow-up joined the thread of source 2, who got its answer. | No hash covers a row id. A reply trusted the row, and a new tip trusted the index. | Both need the row and the index to agree. Otherwise a reply is refused, and a tip starts a new thread. A salvage gives the threads their ids back. |
| A source with a damaged reply key could never be answered again, and no command reported that. | A follow-up did not replace the stored key, and nothing else checked it. | A follow-up replaces it. `backup` and a refused reply report it and start one rescan, in which any tip of the thread supplies it. A salvage recreates lost threads from the index. |

**Cost.** One more row is read for each follow-up and each reply. If that row is unreadable, the tips of that download are
stored by the index alone, so that the inbox does not stop.

**Test.** `damaged_id_of_a_thread_sends_no_reply_to_another_source`,
`damaged_reply_key_is_reported_and_comes_back_with_a_rescan_or_a_follow_up`,
`restored_inbox_gets_the_reply_keys_of_a_lost_page`, `unreadable_row_of_a_thread_does_not_stop_its_follow_up`.

**Other instances.** A tip's own `thread_id` is in its hash. A stored reply is already sealed, so its `thread_id` cannot
redirect it.
