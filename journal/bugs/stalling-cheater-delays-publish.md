# A cheater delayed every `publish` by 60 s

**Found by** a model developer of the authority, who measured 60.2 s.

**Cause.** `publish` downloads from every relay that claims a newer version, with 60 s for each and eight at a time. A cheater can
claim one and stall.

**Fix.** If 2f+1 members deny the version in the group of every claimant, all downloads together get the time limit of a status
request: 4 s, or 45 s through a proxy. With at most f faults in each group, that covers every false claim.

**Cost.** A restored working directory can miss a version that no mirror has, and that reached its first relays in the last
seconds, if their download is that slow. It would also have missed it a few seconds earlier.

**Test.** `stalled_download_is_awaited_only_if_fewer_than_five_members_deny_the_version`.
