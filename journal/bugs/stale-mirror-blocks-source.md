# One stale mirror blocked a source

**Found by** model testers of the source and operator groups. After a cascade's removal, a first mirror with the cached
version made every `send` exit with 3.

**Cause.** The known version counted as a successful download, and the relays were asked only after the refusal
`Inactive`.

**Fix.** After any refusal but an overload, the source asks all mirrors and the entry members of up to four cascades, at
most every 30 s. It waits the usual fixed time for the mirrors.

**Cost.** A refused `send` takes 2 s longer with a web mirror, or 6 s through a proxy, and then waits for the remaining
downloads.

**Tests.** `members_of_a_cascade_that_takes_no_tips_supply_the_newer_version`,
`second_mirror_supplies_the_newer_version_if_no_listed_member_answers`.

**Other instances.** The Python client asked the members after a refusal, and now asks all mirrors too:
`test_refusal_leads_to_the_mirror_with_a_newer_version`.
