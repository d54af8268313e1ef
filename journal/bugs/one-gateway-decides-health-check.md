# One gateway decided a page's health check

**Found in** the project's own records, as three known issues. A cheating first gateway could deny an outage, so the tip
stayed pending instead of being refused. It could offer a forgotten epoch to a clock that was weeks behind, so the tip
could not be settled. And with the mirror it could conceal a mailbox's closure for a minute.

**Cause.** The page and the Python client accepted one member's proof of the epoch. `source send` asked f+1 members, but
took the directory version of the last one only.

**Fix.** Every program needs f+1 members, and uses the highest version that they claim. A page with cover counts the
members that accepted in its slots of the last 8 s, until it learns of an outage. Of the voters, the one that was asked first
gets the post, so no member becomes the gateway by delaying its answer.

**What stays.** For those 8 s after an outage or a closure, a page can still post to a cheater if it has asked no honest
member since. Asking f+1 members in every slot would take nearly four Tor circuits a second. Two silent members would
also delay 5 of 7 slots instead of 2 (calculated), and pages that miss batches expose a long tip's sender.

That was tried (commit "Try asking f+1 members in every slot of a page", reverted), and the known issue's test then passes.
In one run with one group, a page at 32 kbit/s skipped about half of its slots and held later parts, where today's keeps
up. From 48 kbit/s both kept up. It triples every page's connections, so it was not shipped for a tip that gets no
receipt and is not lost. Any fix needs fresh answers of f+1 members for each packet. The gateway could collect signed ones,
which would add a round trip and f signatures per packet at the relays. That was not tried.

**Cost.** Three connections for a page's first slot, and for every slot of a page that asks fewer than three members of a
cascade in 8 s, as at a long interval. A false claim of a version delays more tips, since more members are asked.

**Found by a model tester who checked the fix.** At 32 kbit/s, late answers left no recent votes, and three connections
in each slot kept the link saturated. A slot now asks one member first, and timeouts clear no votes. That was not enough,
so the page also [skips slots](page-congests-slow-link.md) on such a link.

**Tests.** `page_posts_nothing_to_a_first_gateway_that_denies_an_outage`,
`gateway_cannot_give_a_forgotten_epoch_to_a_clock_that_is_weeks_behind`,
`mirror_and_two_members_cannot_conceal_a_closure_from_a_command`,
`mirror_and_two_members_cannot_conceal_a_closure_from_a_page`, `page_reuses_recent_votes_until_it_is_refused`,
`test_two_members_cannot_conceal_a_version`, and for the rest
`known_issue_page_posts_nothing_to_a_cheater_in_the_first_seconds_of_an_outage`.
