# Three mirrors kept a slow link from downloading the directory

**Found by** a model tester, with a directory of 632 kB and a proxy of 96 kbit/s. One download takes 53 s. Three shared
the link, and all of them timed out after 120 s.

**Cause.** The client asked another mirror every 3 s, and never ended a download.

**Options.** These were rejected by reasoning.

- Hedge only a download without progress, or below some rate. A mirror then holds a source on any link by sending just above it.
- Pause the slower downloads. Socket buffers take the whole file.
- Keep the download with the highest rate. A mirror wins with 16 MiB of junk.

**Fix.** The client still asks further mirrors. Once two have sent data for a whole interval, it keeps the one that would
end first, by its rate and announced length. It asks the next mirror only if that one falls behind this estimate. A mirror
is cancelled at most once, so a cheater cannot win twice, and the search ends.

**Cost.** In one run of the tester's setup on a shared machine, the download took 63 s, and 53 s from a single mirror. A
forged file of the right length that wins the comparison costs one whole download.

**Tests.** `further_mirrors_cost_a_slow_link_only_seconds`, `cheating_mirrors_do_not_block_an_honest_one`,
`downloads_end_if_every_mirror_trickles`, and over HTTP `slower_of_two_downloads_is_cancelled`.
