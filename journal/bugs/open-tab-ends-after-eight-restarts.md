# An open tab stopped working after eight restarts

**Found by** a model tester who checked [the new address of each run](false-page-on-a-stopped-programs-port.md). With
`--port`, the ninth restart no longer served the first run's address. Another local user could then listen on it.

**Cause.** Both pages kept the 8 addresses that they had printed last, whether or not a tab used them.

**Fix.** The first request with a valid token moves its address to the front of the stored list. An open tab polls, so its
address stays, with or without `--port`. Another user has no token, and cannot displace it.

**Cost.** One more write of the address file in each run, for each earlier address in use. An address still ends after 8
runs in which no tab has used it.

**Test.** `test_open_tab_outlasts_more_restarts_than_there_are_earlier_addresses`.
