# A jump of an exit relay's clock deleted its retained tips

**Found by** a model tester of the exit group's fixes, from the code. It was a known issue with a test.

**Cause.** A member deleted retained files and pages by its own clock alone, and never refills what has expired. So a jump of a
week took its copies for good, while it showed as healthy.

**Fix.** Nothing expires by its age until 2f peers have answered two questions. The member's time counts only up to the end of
an hour that f+1 peers have reached, which covers a clock that is ahead. And a batch stays while the floor histories of f+1 peers
say that it was unacknowledged a retention period ago, which covers files that a clock dated too early. A new cascade has no
such history, so a member whose clock is behind also dates new data by its peers' hour. Two cheaters can neither confirm a wrong clock nor prolong the retention. Deletion for lack of space needs no peer.

Refilling after the deletion was the other option. It cannot tell an expiry from an eviction for space, and leaves a time without
the copy.

**Cost.** One more request to each peer every 10 s. Data can stay an hour longer, or by the length of an outage of three peers, or by
the error of a clock that stays wrong. A member deletes nothing by its age while three peers are down or lack the new request.

**Tests.** `batch_does_not_expire_before_the_clocks_of_three_peers_agree` and
`batch_does_not_expire_while_three_peers_know_that_it_is_younger`, each for a file and for refilled pages. The second replaces the
expected failure, which waited for the deletion. `member_whose_clock_is_behind_dates_retained_data_by_the_clocks_of_its_peers`.

**Other instances.** Reply files already expire only with f+1 clocks, and epoch archives by the members' running time.
