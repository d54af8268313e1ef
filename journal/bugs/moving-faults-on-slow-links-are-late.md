# Faults that move between members make tips late on overloaded slow links (open)

- **Found by:** a model tester of the change to the joins, in the simulator only.
- **How it showed:** `worst-derived-rate.toml` with 200 Mbit/s and 360 tips/s, twice the rate, was late in 3 of 6 variants of seed
  and scale: 30.1, 30.2 and 33.8 s. Before that change, 3 of 6 were late too, at 30.5 to 30.7 s. Every saved tip arrived. Loads of
  146 to 230 tips/s, links of 300 Mbit/s or more, and a fixed pair stayed in time.
- **Cause:** Not traced. The late tips are in flight while the flood moves, and four members are faulty during their batch.
- **Fix:** None was tried. A lower rate on the slowest links is the next candidate.
- **Test:** `known_issue_moving_pair_keeps_the_deadline_on_overloaded_slow_links`.
