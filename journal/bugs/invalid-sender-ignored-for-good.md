# A member that sent one invalid message could stop its group for good

**Found by** the simulator, in `worst-derived-rate.toml` on links of 10,000 Mbit/s at 1,500 tips/s.

**How it showed.** A leader of the middle group proposed an invalid value and then became honest. Two other members failed a
second later, and stayed down. The group never decided that batch, and 23,443 saved tips had not arrived at the end of the run.

**Cause.** Agreement ignored the sender of an invalid message until the batch was decided. With two members down, the decision
needed that sender.

**Fix.** It is ignored for 5 s, and then asked to repeat its messages. It is still reported once for each batch.

**Cost.** A cheater can make a member verify one invalid message every 5 s, instead of one for each batch.

**Test.** `sender_of_an_invalid_vote_completes_the_quorum_once_it_follows_the_protocol`, which fails without the fix. The
scenario now delivers every saved tip, the slowest in 26.1 s. It has not been shown on real relays.
`sender_of_invalid_votes_is_reported_once_per_batch_however_long_that_stays_open` covers the report.
