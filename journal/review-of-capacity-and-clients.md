# Review of direct joins, the signed status, admission, reserve cascades, replies and the browser

The reviewer is a model that wrote none of the code. It read `9f786977..85f0080b` for about a quarter of an hour, and
built and ran nothing. "Verified" means traced in the source.

It read the core of each design, and the changes to existing tests, scenarios, cheaters, checkers and CI. It did not read
the open set's planner and survey, the link shares, the inbox's listing, the page's interface, the simulator's sources, or
most new tests and test fixtures.

## Findings, worst first

1. **A reply file of 0.4 can stop opening. Verified.** A reply's tag is the upper half of the former 64-bit time, which
   exits of 0.4 never check. If one newsroom upgrades before them, or posts a time from 2^32 on, they store a tagged reply
   under version 1. `ReplyFile::decode` then demands version 2, at every upgraded exit. With that file missing, an exit
   builds no table and computes no quota, so sources retrieve no replies and no further file is signed. Tips are unaffected.
   The fix is to accept version 1 with any content, since the certificate covers it. It landed after the review, with a test.
2. **`layer_order` 3 has changed under the same number. Verified.** Seeds are bound to the order, so a cascade that an
   earlier unreleased build created with it must be replaced. Release `4e40054` accepts only 1 and 2, which are unchanged.
3. **A gateway chooses whose statuses a source sees. Verified.** Two cheaters and the most outdated honest member then
   decide the directory version and the open set. The threat model states this for the directory only.
4. **A page that reads replies may stand out under blocking. Suspected.** After a failed round, a search starts another
   after 15 s, while dummy rounds keep their schedule. A bridge can cause the failure.
5. **A bridge links a visit's packets, even through Tor,** since WebSockets are reused. Verified, and in the threat model.
6. The threat model's table still says that epochs need recent timestamps. That is corrected.

No way to lose, duplicate or trace a tip beyond the documented limits, no remote panic and no unbounded memory was found.
These attacks failed on paper:

- Each of the nine direct joins leaves three honest holders per layer, and two honest senders for the next coded join.
- Each connection draws its own nonce. Members sign after they receive the root, which binds the leaf count.
- Closed lanes yield their rate only once three honest members refuse them.
- A retrieved row is checked in every byte, with its index, so a wrong answer fails whichever row was asked for.
- Decoded shards pass the same verification as pages.
- The browser checks an entry's owner in the transaction that stores it.

## Strictness of the changed tests

**Less strict, following a changed promise:**

- A killed `fetch` may repeat 1,024 marked tips instead of one. Its test no longer counts the marks, and the power-loss
  test samples the ends of groups instead of every tip.
- A stalled group must cause no refusal for 4 s instead of 20 s. Links too slow for the cover must now cause refusals,
  where none were allowed. After reopening, over 700 of 800 packets/s suffice instead of all.
- A source makes 17 health requests to overloaded cascades instead of 5.
- The bound of three joins per member is gone; one member joins five times. Tests of copies per member and path replace it.
- The warning about a wrong clock has gone with its assertions.

**Less strict, without a replacement that the reviewer found:**

- `processor_that_passes_is_not_limited_by_the_entry_members` is deleted. Nothing ties `relay check` to the controller.
- No browser test shows "Waiting for the daily quota".
- The simulator's default path is no longer limited to 170 Mbit/s, and large batches no longer pay the newsroom's hedge.
  Both make deadlines easier. The worst cases keep the path limit, and downloads now pay for their bytes.
- The test of a false bandwidth went from 400 to 320 Mbit/s, and that of slow cover from 60 to 47. The first now allows
  no late tip, but no test shows that on the workload of its former expected failure.
- `peak.toml` runs for 320 s on seven cascades instead of 620 s on six, though on slower links and with more faults.
- The operators' helper retries until retrieval and download agree, so a transient wrong result passes.
- Browser tests ignore Firefox's WebSocket errors.

**The black-box check** now accepts a second statement for a batch only if it differs by a zero ledger digest. It still
verifies each signature over all bytes, and rejects two outputs or two nonzero ledgers. That is the smallest relaxation that
the protocol needs. It does not require that a full certificate ever follows.

**Equal or stricter:** four scenarios lost their expected miss, so deleting their `-derived` copies loses only
the lower loads. Three expected failures became ordinary tests. The floor below the rate rose from 85% to 90%. The
cheaters gained attacks, and forged steps are tried on both kinds of join. CI builds the WebAssembly page instead of
type-checking its core.
