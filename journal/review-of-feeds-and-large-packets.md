# Review of feeds, priorities, batch verification, directory chunks and large packets

The reviewer is a model that wrote none of the code. It read `17e7b72c..df728a26` and the reply-file fix, and built and
ran nothing. "Verified" means traced in the source.

It read the core of each design, and the changes to existing tests, scenarios, checkers and CI. It did not read the GFNI
scan, the lab's reports, the authority's commands, the page's interface, or most new tests. It did not inspect machine
code for constant time.

## Findings, worst first

1. **A new page could stop sending. Verified, and fixed in `6c854d7b`.** With reserve cascades, it waited forever for its first
   packet's result if that packet was large or could not be created. Tips then stayed queued.
2. **One lying bridge blocked a slow honest one. Verified, and fixed in `df728a26`.** Its forged error, as a hedge,
   cancelled every handshake that took over 2 s.
3. **Draining the only large cascade can leave a source alone in it. Verified, and [fixed](#fixes).** Pages with the new directory stop
   their large cover at once (`compute_large_interval`), while the entry group accepts packets until it has that version.
   A mirror can keep one source on the old version for that time. Standard cascades keep their share of the sources.
4. **A cheater's feed has no byte limit. Verified, and [fixed](#fixes).** `Feed::read_shard` discards any number of old shards, and a
   member that also sends the right one is never replaced. It can load a newsroom's link and processor, also through Tor.
5. **A mirror can read more than the stated 6 bits. Verified, and [fixed](#fixes).** A right guess keeps the prefix (`match_prefix`), and
   an index of the known version does not delete it. So n downloads distinguish n+1 marks of each length.
6. **The peeler no longer erases its sorted slots, which are a layer's permutation. Verified, and fixed.** Only the erasing
   allocator of `qmix` covered this. The peeler now sorts through `sort_packets`, which erases its buffers.

No other loss, duplicate or trace, no remote panic, no unbounded memory and no unreadable data of 0.4 was found. These
attacks failed on paper:

- The kernel and the library agree on non-canonical points, torsion, unreduced responses and padding lanes.
- `verify_packets` takes any packet size, but gateways and members check the cascade's length first.
- A repeated task is a pure function, and only a retired batch skips its runs.
- Pages from feeds pass the same verification. A false length allocates nothing.
- A newsroom that misses an opening finds the batches by its cursors and periodic checks.
- A query's shares go to one group, and only the reply cascade supplies the root.

The reply-file fix is correct: the certificate covers the content under either version byte.

## Strictness of the changed tests

**Less strict, following a changed design:**

- The simulator's newsroom needs four shards instead of five.
- A source makes 19 health requests to overloaded cascades instead of 17.
- A killed `fetch` has no bound on repeats in its test, but each must be marked.

**Less strict, without an equal replacement:**

- `stand-in.toml` allows 4 GiB per member instead of 512 MiB, and names faulty members by site instead of choosing the
  leaders. Its load and faults are otherwise harder. The overall saved share counts only until 270 s.
- `replies.toml` preloads its million replies instead of posting 2,500 a second, and runs for 210 s instead of 600.
- A saturated generator skips pages, and no check fails. Skipped tips count as refused.
- The simulator accepts either of two bodies for a tip. One seed in 64 now uses large packets.
- The expected failure for saturated processors worsened from 33 to 34 s.

**Equal or stricter:** the feed tests replace the shard tests. Browser tests see WebSocket errors and the quota notice
again, the operators' helper rejects transient wrong replies, and a test ties `relay check` to the controller. The
generator's BLS shortcut gives the pairing's result.

## Suspected races

`member_with_a_wrong_shard_is_not_followed_again` needs a shard within a real sleep. CI runs eight browser workers instead
of six, beside the mutations' build.

## Fixes

Another model made these later. Each test fails without its fix.

| Finding | Fix | Test |
|---|---|---|
| 3 | Sources treat a draining cascade of large packets like a standard one, and use it until its entry group closes it. Cover alone would not do: every tip in it would still come from a source with the old version. | `last_large_cascade_gets_cover_and_tips_until_its_entry_group_closes_it` |
| 4 | A feed may carry one copy of the bucket, counted from the verified first pages, and a frame one page. A member that exceeds that, or sends a malformed frame, is not followed for 16 batches. | `member_that_sends_useless_shards_is_not_followed_again` |
| 5 | A right guess deletes the part of the prefix that it did not cover. The rest is what the mirror has just shown that it knows, so a further download tells it nothing. An index of the known version tests nothing, and still deletes nothing. | `mirror_gets_no_second_guess_after_a_right_one` |
| One reader in 35 [waited for a probe](feeds.md#the-fourth-member) | A reader polls f+2 members. | `page_needs_one_hedge_delay_while_two_members_withhold_it_and_one_lags` |
| A flooder [omits its heartbeats](flooding-peers.md#omitted-heartbeats) | Only the members that a group needs get their whole share. | `flooders_gain_no_share_if_one_or_both_omit_their_heartbeats` |

The fix of finding 4 limits what a reader consumes. It does not stop a member from loading the link, as any host can that knows the
newsroom's address: with HTTP/2 frames that the library discards, or with 4 MiB in each response.

### The late part's page

The commit that requests a late part's page, `825c54b1`, came after the review above. Reading it found no loss, repeat or stall:

- A requested page passes the same verification, and belongs to the part's first index. The rest of its batch is then read from pages.
- The f+1 members that are asked include an honest one whose shard has arrived, unless fewer than f+1 shards have. The usual hedges then follow.
- A cheater that keeps sending cannot suppress the request, since that takes f+1 senders.
- The request is dropped when the part is given up, 2.5 s later at the earliest, and page mode starts again. That costs only time.
