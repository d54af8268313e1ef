# One reply from a fast clock put a later cascade's replies first

**Found.** A model tester of the fixes posted one reply with a clock that was 2 hours ahead, and then moved replies to a new
cascade. The source read the third reply first.

**Cause.** The [fix for replies that return to a cascade](reactivation-reorders-replies.md) merged all cascades by the
newsroom's times, although the directory orders them exactly unless replies have returned.

**Fix.** The directory names the last cascade to which replies returned, in a named value that earlier readers ignore. Times
merge only the cascades up to that one. The order of the list alone shows a first return, but not a second one. No rule on
the times could work, since a last reply from a fast clock looks like a return.

**Cost.** Earlier releases cannot sign a directory with that value. They also did not write it, so a second return under them
was read out of order, as a model tester of this fix found in the code. The authority now derives the value from its earlier
versions (`return_of_replies_under_an_earlier_release_is_recorded_in_the_next_version`), and the order is right from its next one on.

**Tests.** `replies_keep_their_order_in_a_new_cascade_after_the_clock_was_ahead`, `replies_keep_their_order_when_they_return_twice`.

**What remains.** If replies return to a cascade and the newsroom's clock is wrong by more than the time between two of them,
they can be out of order (`known_issue_replies_that_return_to_a_cascade_keep_their_order_despite_a_wrong_clock`). No rule can
fix that with today's files: one reply in each of two cascades, written in either order under suitably wrong clocks, gives a source the
same files and the same directory. An exact order needs the directory version in each reply file. That is a new format for every
source, and was not tried. A test put that version into the high bits of `unix_seconds` instead. The unchanged reader then had the
right order, but gave every reply an age of 0, as all released sources would. So that was dropped.

Until an authority of 0.4 publishes, two returns under 0.3 are misordered even with correct clocks
(`known_issue_replies_that_returned_twice_under_an_authority_of_0_3_keep_their_order`). No source can repair that: the directory and
the files equal those of one move with a fast clock, for which the first test above requires the other order.

Release 0.5 deleted that test: its upgrade from 0.3 includes the authority, which publishes before the sources upgrade.
