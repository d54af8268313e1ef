# A source took the silence of slow members for a denial of a newer version

**Found.** A model tester suspected it from the code, and a test reproduced it.

**Cause.** After a gateway names a newer directory version that does not arrive, the source asks the other members. It went on
if fewer than f+1 confirmed that version within 1.5 s, even if none had answered. The version may close the mailbox.

**Fix.** It goes on only with 2f+1 answers. Without them it asks again for 7.5 s, and then refuses the tip.

**Cost.** A source whose link is too slow for that is refused until it has the version.

**Tests.** `source_posts_nothing_if_the_members_are_slow_to_confirm_a_newer_version`,
`test_silence_of_three_members_does_not_refute_a_version` for the Python client, which had the same rule.
