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
3. **Draining the only large cascade can leave a source alone in it. Verified, open.** Pages with the new directory stop
   their large cover at once (`compute_large_interval`), while the entry group accepts packets until it has that version.
   A mirror can keep one source on the old version for that time. Standard cascades keep their share of the sources.
4. **A cheater's feed has no byte limit. Verified, open.** `Feed::read_shard` discards any number of old shards, and a
   member that also sends the right one is never replaced. It can load a newsroom's link and processor, also through Tor.
5. **A mirror can read more than the stated 6 bits. Verified, open.** A right guess keeps the prefix (`match_prefix`), and
   an index of the known version does not delete it. So n downloads distinguish n+1 marks of each length.
6. **The peeler no longer erases its sorted slots, which are a layer's permutation. Verified.** The erasing allocator of
   `qmix` covers this, but no other program that links the library.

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

The new docs cite no helper, session, issue number or machine path.
