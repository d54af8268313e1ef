# Another local user's idle connections stopped both pages

**Found by** a model tester of the privacy group. 1,100 connections without a request used up the open files, so no
packet left and no tip was downloaded.

**Cause.** The page server had no limit on connections.

**Fix.** At most 64 connections may be open without having shown the token. A further one closes the oldest.

**Test.** `test_idle_connections_of_another_user_do_not_stop_the_page`. Both pages use this server.
