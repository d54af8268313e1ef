# Checking the promises independently

The lab's checker and the code that it checks came from one team and one reading of the design. A model that
wrote none of the code listed the promises (`docs/promises.md`), built a second check, and read the
safety-critical code. This is not an outside audit.

## Design of the check

| Option | Outcome |
|---|---|
| Reuse `qmix-lab` with new scenarios | Rejected: it shares the Rust client and the checker's assumptions |
| Command line only, compared with `newsroom list` | Not enough: the inbox discards repeats, so it would hide a packet that was delivered twice |
| Command line, plus downloading and decrypting the buckets in Python | Chosen. Each mailbox shares its bucket with seven that never acknowledge, so the relays delete nothing. |

One process per tip limits the load to tens of tips per second. Each batch still has about 1,750 packets,
because of cover. Peak load and cheating members are left to the lab.

The first run stalled, and the fault was the check's: it waited for `qmix status` to list no problem, and a
warning about the disk's fill rate never cleared. It now ignores disk and slowness warnings. No limit changed.

## Runs

21 relays on one shared 32-core machine, development build, link delays of 50 to 300 ms, 10 tips/s. No run
in the table lost, repeated, altered or invented a tip, delivered a refused one, or posted one later than 5 s into
an outage. Only the last two lose disks during the full outage.

| Code | Seed | Data on | Load average | Saved (after resume) | Refused | Receipt to inbox, median and maximum |
|---|---|---|---|---|---|---|
| Before the fixes below | 1 | tmpfs | 545 | 725 (88) | 527 | 12.5 s, 18.5 s |
| Before the fixes below | 2 | tmpfs | 72 | 787 (84) | 508 | 12.0 s, 16.8 s |
| With the fixes | 3 | disk | 378 | 1,010 (186) | 641 | 19.9 s, 28.8 s |
| 54cc1d5 | 4 | disk | 142 | 964 (127) | 556 | 12.6 s, 18.8 s |

The times leave out tips whose 30 s overlapped an outage of more than f members.

The first run of seed 4 failed: a `newsroom fetch` died of SIGKILL, and its inbox lacked 50 of 1,143 saved tips.
The buckets held all 1,143 once each. The kernel had killed nothing for memory. The check signalled each dead
relay's pid again after 14 s, and pids wrap quickly on that machine, so it most likely killed its own client; that
was inferred, not observed. It now signals through pidfds. The last row is the repeat, with the same seed and limits.

## What reading found

None of these showed in a run, and none lets f members lose or forge a saved tip.

| Finding | Effect | Fix and test |
|---|---|---|
| A source replaced its packet on f+1 unsigned answers | Two packets of one tip in batches; see below | 2f+1 answers; `two_byzantine_members_and_one_without_hashes_do_not_cause_a_second_packet` |
| Unread HTTPS responses had no total limit | Anyone could pin 2.5 MB of bucket pages on each of up to 30,000 connections to an exit member (computed, not run) | A 1 GiB budget that closes the oldest connection; `unread_responses_over_the_budget_close_the_oldest_connection`. Archive downloads are limited to 64, without a test. |
| A download buffered 64 unverifiable chunks of up to 4 MiB per source | A cheater could occupy 256 MiB in every open download (computed) | Chunks over 320 KiB do not decode; `oversized_chunk_is_rejected` |
| Chunks that arrived before a manifest were attributed to the manifest's sender | A cheater could have honest sources distrusted and left out of the plan | Each chunk keeps its sender; `wrong_chunk_ahead_of_the_manifest_is_blamed_on_its_sender` |
| An inbox could acknowledge a commit that a killed process had not synced | Loss, if the power failed soon afterwards | A checkpoint at opening; `opening_moves_earlier_commits_out_of_the_log` |
| `min_batch_size` 2,500 was valid with 8 groups of 7 | Cover blocks exceeded a chunk, so no batch could be decided (computed) | Limit 2,300; `cover_block_of_the_largest_valid_batch_size_fits_in_a_chunk` |

No flaw turned up in the locking rule, the receipt phases, the recovery bound, key sharing, the record log, the
deletion floors, or the use of rustls, blst, HPKE and SOCKS5. The vector kernel and the web pages were not read.

## A second packet without signatures

The design allows a new packet only after f+1 members sign that the old one was excluded. Nobody can sign that
for an epoch whose hashes have expired, so the client also counted a member that answered `Unknown` and named
an epoch too far ahead for the packet's age (`source-client.md`).

That is unsafe in two steps. An honest member also answers `Unknown` for a recent epoch if it was down or lost
its disk. And the packet's age is wrong if the source's virtual machine was suspended with both clocks stopped.
f false exclusions and that one member then made f+1, for a packet that was in a batch. The regression test
produced two packets on the old code.

| Option | Outcome |
|---|---|
| Remove the rule | A lying gateway could leave a tip pending forever, on any cascade older than a week |
| Ask f+1 members for the epoch before every tip, and remove the rule | Safe without a clock, but three TLS connections per tip instead of one; not measured |
| Require a gap of `retained_epoch_count` epochs | Leaves a tip pending if too few honest members hold a recent epoch |
| Require 2f+1 answers when any is unsigned | Chosen. The honest members alone still reach it, and f+1 members that know the packet block it. |

What remains needs stopped clocks *and* f+1 honest members without the hashes, such as a suspension of over a
week in the few seconds between a post and its receipt. Only the second option closes that.

## Tests that others changed

| Change | Verdict |
|---|---|
| `stalled_member_is_not_asked_again` serves all members from one store | As strict: the assertions are the same, and only refill reads left the count |
| The simulator's "next batch" check counts a same-poll report of an earlier epoch | As strict: the packet cannot be in that epoch's batch |
| The simulator's "no vote after a view change" check | Slightly weaker. It compares a vote's queueing with the view change's *sending*, so it misses a vote queued while the view change waits for its fsync. Since fixed; see `simulator.md`. |
| `machine_histories_merge` starts its load 25 s after its processes, not 10 s | As strict on what it asserts. The scenario, the limits and the assertions are unchanged, the kill still comes 4 s into the load, and all deadlines count from the load's start. It no longer fails when start-up takes 10 to 25 s, which it checked only through `min_saved_percent` and no document promises. |

## Limits that were closed later

- A member that was down while an epoch closed never got its hashes (`simulator.md`).
- A tip could be saved between the check of `cascade remove` and the publication (`member-replacement.md`).

## Check of 9eb1f1b

Another model that wrote none of the code read `234f9f1..9eb1f1b` and ran the release build on 4 cores of a busy
machine, with data on tmpfs. Each figure is one run, and no failed check was repeated.

| Black-box seed | Saved (after resume) | Refused | Wrong results | Receipt to inbox, median and maximum | Exit code |
|---|---|---|---|---|---|
| 7411 | 1,104 (110) | 511 | 0 | 12.2 s, 18.1 s | **2** |
| 90217 | 1,047 (121) | 517 | 0 | 11.9 s, 18.4 s | 0 |

With seed 7411, 2 of the 37 tips that started while 3 entry members were paused were saved and delivered, not
refused. The likely cause is in the check: it counts tips that start up to 5 s before an outage ends, and a health
check waits for 7.5 s. That was inferred. In a separate pause without an end, 60 of 60 tips were refused, 16 of them
at that timeout. The 19 tests of `tests/python_client` and `tests/promise_check` pass.

`newsroom fetch` got SIGKILL 1,139 times under load: with and without `--wait`, and with two processes on one
inbox. 826 kills left segments in the spool, and 80 a temporary file. The inboxes had all 1,586 saved tips once
each. `fetch` printed none twice, and 118 not at all. A new inbox showed that the relays had deleted the batches.

| Finding, open at 9eb1f1b | Evidence |
|---|---|
| Two faulty workers can make honest members report saturation, which slows their own blame by a factor of 4 | 3 groups in virtual time, with 25 ms links and free computing. Two members of each withhold attestations and chunks, answer requests with a false manifest, and claim saturation. For four pairs, decision to exit took 14.2, 26.8, 29.4 and **33.7 s**; with `is_saturated` cleared in all heartbeats, 11.9, 11.8, 14.6 and 15.3 s. |
| The heartbeat gained two fields, and the protocol is still `qmix-peer/1` | An upgraded relay stayed down in a group of the older build, and logged no error. The third upgrade stopped the cascade. |
| `fetch` acknowledges an earlier run's segments after checking only their headers | One flipped bit in each of 2 unacknowledged segments lost 5 of 7 tips that the relays still held |
| One damaged tip fails each `search_tips` that includes it, and so the inbox page's list | Read |
| Any inclusion query for its open epoch gives a draining cascade two more batches, which delays `cascade remove` | Read |

Reading found no deadlock in the bucket store's pools, no permanent refusal in admission control, and no loss in the
backlog's replacement, `mailbox close` or inactive cascades.

| Changed test | Verdict |
|---|---|
| `entry/tests/admission.rs` | **Weaker.** Its sources now stop at `has_used_share`, so none uses the extra 20% or `POST_GRACE`. The old file fails on the new code, with 30.53 s at 3,000 packets/s. |
| `overload.toml`, `min_throughput` | Stricter in load, duration, cap and throughput. Looser in the sources' timeout, now 30 s instead of 6 s, without `max_end_to_end_seconds`. Read, not run. |
| Job scheduler | Weaker, as the design is: only a background job is now safe from starvation, not the oldest job of any priority |
| Three drain tests | Two are as strict. `draining_cascade_closes_its_epoch_and_stays_idle` no longer has a packet in flight; a new test covers that for `Standby` only. |
| First test of `privacy/mirror.rs` | Stricter: it adds an exclusion, and still has a control |
| `fuzz.rs` merged into `tests/formats` | As strict: the same assertions and counts, with another random stream. `mutated_configurations_fail_with_their_path` covers the dropped part. |
| `findings_about_others_need_three_of_seven_members` | As strict: the notice needs 3 members, and is absent with 2 |
| cabcfab | The slow-down test keeps its assertion and adds the interval's limit. The stop rule only keeps relays up for longer, and changes no deadline of the checker. |

## Check of b04e8a6

A checker that wrote none of the code read `996a3df..b04e8a6` and ran the black-box check once, with seed 7411, on the
supplied release binary (SHA-256 `6c72b8e4…`): 5 cores, tmpfs, load average 133. It compiled nothing and ran no Rust test.

The exit code was **0**. All 1,138 saved tips (117 after resume) had valid receipts and arrived once, unaltered. None of the
603 refused tips arrived. The 25 batches had at least 1,757 packets. Receipt to inbox took 10.9 s in the median and at most
17.0 s, over the 383 tips that no outage affected. All 165 tips in the four outages' windows were refused. The run has
no cheaters and no overload, so every verdict below comes from reading unless it says otherwise.

| Finding at 9eb1f1b | Verdict |
|---|---|
| False saturation | **Partly fixed.** A false manifest no longer slows the blame, but see the first two items below. The 33.7 s case was not timed again. |
| Peer protocol version | Fixed: `qmix-peer/2`, also in the binary. A cascade must upgrade together, as documented. |
| Acknowledgement of damaged segments | Fixed: `read_cursors` authenticates each segment, and stops at the first damaged one |
| A damaged tip fails `search_tips` | **Open**; the code is unchanged |
| Inclusion queries delay `cascade remove` | **Open**; the code is unchanged |

No new way to lose, repeat, alter or trace a tip turned up, and no deadlock, including in `COMPUTATION_PERMITS`. These were not reproduced:

- Cheaters can probably still cause `Proven`. `measure_queue_time` ignores `FetchPlan::grace`, and `FORWARDING_GRACE` equals its
  2.5 s threshold. A forwarder (batches of 8,000 packets or more) can send true manifests for three downloads and no chunks.
  With two false claims, one honest member completes f+1.
- `Apparent`, which cheaters can feign, also delays saved tips. Once a batch is 7 s old it sets `has_queued_batches`, and up to
  1,000 saved packets then wait beyond `max_batch_wait_ms`.
- Where `compute_share` returns its minimum, health checks and posts now have the same limit, so more tips can stay pending.
- Older than this diff: a segment that is missing or has a zeroed header leaves no gap if it completes no batch. The next
  segment then advances the cursor past its tips.

| Changed test | Verdict |
|---|---|
| `entry/tests/admission.rs`, against 234f9f1 | Stricter: the same assertions on the worse of the old sources and those that obey health checks |
| `entry/tests/drain.rs` | Stricter: packets in flight now cover `Draining` too |
| `tests/promise_check` | As strict: the window is still 5 to 9 s after the failure. But **`test_tip_posted_during_an_outage_is_detected` now fails** (run), because its outage still lasts 14 s. `.ci/run` includes it. |
| `overload.toml` | Stricter, with the 6 s timeout restored. It **failed** in a later run: 10,249 late tips, at most 32.8 s, and 1,222 of the required 1,350 tips/s. |
| `false_manifests.rs`, against e89fb55 | **Weaker.** It forbade any saturation, and now allows `Apparent`. No assertion on refusals or latency replaces that. |

## Check of 1ee2eb1

A checker that wrote none of the code ran the black-box check once per seed, on the release binary supplied for 1ee2eb1
(SHA-256 `9379225f…`): 5 cores, tmpfs, 10 tips/s, no cheaters. It compiled nothing and ran no Rust test.

| Seed | Exit code | Saved (after resume) | Refused | Smallest of 25 batches | Receipt to inbox outside outages: median, max | Refused in the outages' windows |
|---|---|---|---|---|---|---|
| 80417 | 0 | 1,247 (111) | 585 | 1,767 | 10.7 s, 16.3 s (553 tips) | 154 of 154 |
| 55903 | 0 | 1,196 (136) | 609 | 1,762 | 11.1 s, 17.0 s (509 tips) | 155 of 155 |

Every saved tip had a valid receipt and arrived once, unaltered. No refused tip arrived.

In a third run, with 2 members of each group killed, `newsroom fetch` got SIGKILL 378 times. Between its runs the oldest
spool segment was deleted 118 times, zeroed 47 times, and had a bit flipped 66 times; in 96 of these cases a later segment
existed. The inboxes had all 468 saved tips once each. `fetch` printed none twice, and 105 not at all. Other mailboxes of each
bucket never acknowledged, so this does not cover a segment that is lost after the relays have deleted its batch.

Reading 788922d and 4ea2c6f found no way to lose or repeat a tip, or to stop delivery. These findings were not reproduced:

- Two cheaters reduce a draining cascade's senders by up to 2/7, because `check_draining_health` gives up after one member's
  refusal. That function is older than 4ea2c6f.
- Draining checks now precede the active cascade's check. A silent draining cascade costs 2.5 s (8 s with the slower timing)
  for each segment of the order that has one.
- A flooder's rank is now an ordinary suspicion, and further floods do not renew it during the penalty. Two later accusations
  of other members can put it back in the plan while it floods.
- `Withheld` now outranks `Flooded`, and a flood during that penalty leaves `is_for_delay` set. A feigned crash then withdraws
  the penalty, until the next flood is detected. Withholding also replaces a flooder's 250 s by 180 s.
- 788922d adds `has_slow_links` to the heartbeat and keeps `qmix-peer/3` of ec73d6e. Builds from either side connect, but
  have incompatible heartbeats.
- The known gaps in `docs/promises.md` still list unchecked cursors, the failed inbox list and the silent loss of a segment,
  which 8d71960 and 1243ba5 address.

| Changed test | Verdict |
|---|---|
| `packets_in_flight_at_the_deactivation_are_saved_or_excluded` | As strict in both old cases. The added case allows a packet with `EpochClosed` in one batch, and does not check that its source can get a receipt. |
| `group_that_restarts_with_a_draining_directory_closes_an_epoch_with_packets` | Stricter: it also asserts the exact epoch |
| `transfer/delays.rs`, `transfer/false_claims.rs`, `entry/tests/group.rs` | As strict: no assertion changed |

## Check of 2034000

A checker that wrote none of the code ran the black-box check with two new seeds on the release binary. Both exited with 0.

| Seed | Saved and delivered once | Smallest batch | Slowest outside outages | Refused in outage windows |
|---|---|---|---|---|
| 771903 | 1,164 | 1,773 | 16.7 s | 159 of 159 |
| 482617 | 1,240 | 1,758 | 16.9 s | 162 of 162 |

Reading the commit, it found no way to lose, repeat or trace a tip. It found a deleted test of plan churn, which is restored,
and two limits that the docs now state: `stall.toml` on 13 cores, and a real crash beside a stalling member.

## Check of coded push and QUIC

A checker that wrote none of the product's code listed the promises again, and added cheaters to the black-box check: two
members of every group run each of 11 attacks for 20 s, and then lie during two outages of honest members. The check also
requires that each attack acted, and that `qmix status` calls no honest member a liar. It now opens version 2 seals.

These are all the runs, with release builds at 10 tips/s. Compilers and other tests kept the load average of the 32 cores at
140 to 680, except where noted. **In every run, each saved tip had a valid receipt and arrived once, unaltered.** No
refused tip arrived, no batch had under 1,750 packets, and every tip in an outage's window was refused.

| Code | Seed | Faults | Exit code | Saved (after resume) | Refused | Receipt to inbox outside outages: median, max |
|---|---|---|---|---|---|---|
| 18122a8 | 31847 | Crashes | 0 | 1,124 (144) | 703 | 14.0 s, 23.5 s |
| 18122a8 | 60212 | Cheaters | **1** | 3,969 (531) | 1,224 | 13.5 s, 24.8 s |
| 18122a8 | 60212 again | Cheaters | 0 | 2,389 (330) | 347 | 14.0 s, 26.7 s |
| e9c75ac | 90533 | Crashes | **2** | 1,367 (201) | 927 | 18.1 s, **39.8 s** (51 late) |
| e9c75ac | 27109 | Cheaters | **2** | 2,118 (324) | 691 | 14.4 s, **46.5 s** (220 late) |
| e9c75ac | 90533 again | Crashes | 0 | 1,192 (173) | 703 | 20.1 s, 26.7 s |
| e9c75ac | 27109 again | Cheaters | **2** | 2,394 (317) | 417 | 14.6 s, **32.9 s** (24 late) |
| e9c75ac | 27109, with about half of the CPU idle | Cheaters | 0 | 2,632 (278) | 278 | 9.4 s, 16.2 s |

The repeats changed no limit. Their purpose was to separate the product from the machine:

- The exit code 1 was the 300 s limit on recovery after the first outage, which ended that run's faults. `qmix status`
  reported the admission window whenever it was read. At a load average of 290 to 680, batches took 8 to 20 s from the entry's certificate to the exit's,
  against 4 to 5 s afterwards. The repeat recovered in 2 s. In the simulator, with 300 ms links and two stalling members in
  every group, a window that a stuck batch had closed refused nothing from 75 s after the fault.
- The two runs with 39.8 and 46.5 s ran side by side, with different faults. Both had their slowest batches outside outages in the
  same 30 s. During the slowest batches of the run with 32.9 s, at most 7% of the CPU was idle, with 300 to 1,200 runnable threads.
  Those batches took up to 20 s from the entry's certificate to the exit's, and under 6 s in the last run.

| Changed test | Verdict |
|---|---|
| `byzantine/overload.toml` | Its links grew from 200 to 660 Mbit/s at the same rate and limits. It still tests twice the capacity, but no longer the earlier throughput per bandwidth. Read, not run. |

`overload.toml` has since moved to 580 Mbit/s, where the cascade admits half of its load.

## After the last fixes

The product code of 3e03e52, on an otherwise idle machine, with new seeds. Neither run had a wrong result or missed a bound.

| Seed | Faults | Saved and fetched | Slowest from the receipt |
|---|---|---|---|
| 48611 | Crashes | 1,293 | 15.8 s |
| 73302 | Cheaters | 2,643 | 16.3 s |

## Check of replies and frozen reports

A checker that wrote none of the relay or reply code compared `docs/promises.md` with the black-box check. It then wrote
the client fixes below, so those have had no independent review.

| Promise | In the black-box check |
|---|---|
| A valid receipt; delivery once and unaltered, also after resume and outages; nothing forged; one output per batch; 1,000 packets | Checked |
| 30 s to the inbox; refusal from 5 s into an outage; a refused tip never arrives | Checked at 10 tips/s |
| Next batch, leader replacement, catching up before signing | Only through their effect on delivery |
| Each queued reply reaches its source once, unaltered and in order, and no other appears | Added: 16 threads of 4 newsrooms, read throughout the faults. `corrupt_mailbox` also falsifies reply files. |
| Reply quotas, long tips, killed clients | Not checked |
| Privacy, peak load, floods, full disks, archives, restored inboxes, upgrades, the authority's procedures | Not checked |

Replies need epoch changes, so the check now runs with epochs of 40 s. It used the default of 600 s, which is longer than
a normal run. The replying newsrooms are not the timed ones, because `fetch` waits for its posts.

| Found by reading and using the clients | Outcome |
|---|---|
| A killed `source send --allow-replies` lost the passphrase of a tip that could be saved | It prints the passphrase first, and sends nothing if that fails |
| A repeated `send` whose first packet was excluded used a new passphrase that it never printed, or none | It uses the stored entry; `repeated_tip_keeps_the_reply_key_of_its_first_attempt` |
| The downloaded program showed nothing until its first download ended, and stopped if that failed | The page opens at once, and the program retries every 5 s |
| Only the page could delete a reply | `newsroom delete-reply` |
| A UTF-16 file from `source send` arrives byte for byte, and the inbox shows escapes | Open. The JSON export has the bytes. |
| A reply to an incomplete long tip is listed above the completed tip | Open |

| Test changed since 959c77b | Verdict, from reading |
|---|---|
| `worldwide.toml`, `thousand-machines.toml` | **Weaker; limits restored.** They had lost the 30 s end-to-end and 15 s p99 limits, and allowed 1 GiB instead of 512 MiB. The figures in `worldwide.md` exceed the last. `thousand-machines.toml` still ends at 50,000 tips/s instead of 100,000, and excuses refusals after the peak. |
| `flood_of_requests_gets_two_megabytes_per_second` | **Weaker, as the design is** (`repeats.md`): repeats have no byte limit. Its replacements allow one repeat per second, and require that repeats starve nobody. |
| The browser tests' allowed hosts | **Weaker; restored.** It allowed every URL without a host, and now only `file:`. The check of the content security policy exempts only the hash of Playwright's style. |
| `.ci/run` | Weaker in that mypy omits `tests`, which still passes it. Stricter in Firefox, JavaScript and other platforms. |
| `admission/mod.rs` | Stricter: 90% of the capacity instead of 85%, for 100 s, and no late tip with a false bandwidth. The window's test has a new scenario, whose capacity it measures itself, with a floor of 1,000 tips/s. |
| `overload.toml` | As strict: the same rate and limits on links of 545 instead of 580 Mbit/s |
| `each_slower_component_delays_tips_and_equal_hardware_replays_exactly` | As strict: the same delay must show at 80 instead of 20 Mbit/s |
| `machine_histories_merge` | As strict. It stops the relay agents by a signal, and a new test requires that one ends by itself. |
| The token and origin tests, now in `test_page_server.py` | Stricter: a restart must invalidate the token |
| The source page's double clicks | As strict: the clicks are synthetic, and both orders are now certain |
| `three_refusals_rule_the_cascade_out_before_a_post`, `read_outbox_files`, `interrupted_tip_is_resumed_and_arrives_once`, `buckets/tests/faults.rs`, `assert_closed_by_relay`, `format_3.rs`, `live_network.rs`, `removal.rs`, the fuzz tests, `soak.toml` | Stricter |
| `test_status.py`, `tor_network.py`, the mutation patches, and callers of changed signatures | As strict: no assertion changed |

### Runs

These are all the runs, one after the other, at 10 tips/s with data on tmpfs. The first was the trial of the extended
check, on a development build. The others used the release build of 18be7bd (SHA-256 `8f627f75…`), while other tests left
at most 12% of the CPU idle.

| Seed | Faults | Exit code | Load average | Saved (after resume) | Refused | Receipt to inbox outside outages: median, max | Refused in outage windows | Replies | Reads |
|---|---|---|---|---|---|---|---|---|---|
| 61403 | Crashes | 0 | 174 | 1,215 (134) | 613 | 10.7 s, 18.6 s | 143 of 143 | 63 | 518 |
| 35729 | Crashes | 0 | 328 | 1,271 (155) | 630 | 11.2 s, 19.3 s | 156 of 156 | 61 | 507 |
| 84163 | Cheaters | 0 | 316 | 2,414 (340) | 391 | 13.8 s, 28.6 s | 87 of 87 | 64 | 124 |

Every saved tip and every queued reply arrived once and unaltered, and nothing else did. No batch had under 1,750 packets,
and all 11 attacks acted. No read reported an incomplete download, so these runs do not show reading during an outage of the
exits. The likely cause is that each read follows a `fetch`, which waits until the outage ends.

## Check of packet format 2 and lossy links

A checker that wrote none of the product's code compared the README and `docs/promises.md` with the black-box check.

| Promise | In the black-box check |
|---|---|
| A receipt of 2f+1; delivery once and unaltered, also after resume, outages and lost disks; nothing forged; no refused tip arrives | Checked |
| One certified output per batch, of at least 1,000 packets | Checked at the exit. No layer of format 2 drops a packet. |
| 30 s to the inbox on working links; refusal from 5 s into an outage | Checked at 10 tips/s. Clients' links have no delay or loss. |
| On working links, tips are admitted | Added, at 10 tips/s |
| Each reply arrives once, unaltered and in order | Checked, now also during outages |
| Next batch, leader replacement, catching up before signing | Only through their effect on delivery |
| Privacy, peak load, outsiders' floods, false bandwidths, alarms, full disks, archives, long tips, killed clients, restored inboxes, upgrades, the authority's procedures | Not checked |

| Defect of the check | Change |
|---|---|
| It passed a hash to the Python client's `verify_receipt`, which takes a packet since format 2 | It verifies receipts against the printed hash |
| An attack lasted 20 s, so one that stopped delivery altogether could meet the 30 s bound | 35 s |
| A network that refused nearly every tip passed | From 30 s after an outage, each tip with the 40 s timeout needs a receipt |
| A bound without samples passed, and resumed tips were not timed | Both are checked |
| Links had no bandwidth limit, so `flood` could not fill them | Each link has the bandwidth that the signed directory states |
| Replies were read only after a `fetch`, which blocks during an outage | Reading is independent of it |
| The seed did not choose the link delays, and a failed run kept no history | Both fixed |

| Option for loss | Outcome |
|---|---|
| The link emulator | Rejected: it runs in the relay's process, and the lab's results already depend on it |
| `tc netem` | The test machine's kernel lacks it |
| A UDP forwarder in Python | Not built: a run has about 25 million datagrams |
| An nftables rule in a network namespace | Chosen. The kernel's counters must confirm the loss, and that no packet exceeded 1,500 bytes. |

### Runs

These are all the runs, one at a time, with development builds and data on tmpfs. Other jobs shared the 32 cores.
**In every run, each saved tip and each queued reply arrived once and unaltered, and nothing else did.** Every receipt was
valid, no batch had under 1,000 packets, and every tip in an outage's window was refused. The kernel's loss was 1.00% or
2.00%, as requested.

With 1,000 Mbit/s and delays of 50 to 300 ms:

| Code | Seed | Faults | Loss | Exit code | Load average | Saved (after resume) | Refused | Receipt to inbox outside outages: median, max |
|---|---|---|---|---|---|---|---|---|
| 3b035d1 | 41207 | Crashes | 0 | 0 | 3 to 15 | 1,209 (116) | 639 | 7.9 s, 15.8 s |
| 3b035d1 | 58316 | Attacks of 20 s | 0 | 0 | 14 to 63 | 2,557 (288) | 339 | 9.1 s, 15.9 s |
| 3b035d1 | 92754 | Attacks of 20 s | 1% | 0 | 8 to 84 | 2,523 (306) | 338 | 9.6 s, 19.3 s |
| e98721f | 63028 | Crashes | 1% | 0 | 54 to 233 | 1,239 (150) | 649 | 12.4 s, 19.2 s |
| b115135 | 30871 | Attacks of 35 s | 1% | 0 | 9 to 60 | 4,179 (431) | 340 | 9.9 s, 18.8 s |
| b115135 | 74492 | Attacks of 35 s | 0 | 0 | 19 to 62 | 4,357 (460) | 338 | 8.7 s, 15.8 s |

At the limits of a working link, with 200 Mbit/s, cheaters and seed 17689:

| Code | Delay, ms | Loss | Attacks of | Exit code | Load average and idle CPU during `flood` | Saved (after resume) | Refused | Median, max |
|---|---|---|---|---|---|---|---|---|
| 3b035d1 | 300 | 2% | 20 s | **2** | 208; 9 to 15% | 2,526 (404) | 343 | 22.0 s, **40.3 s** (258 late) |
| 3b035d1 | 300 | 0 | 20 s | 0 | 65; 25 to 53% | 2,537 (350) | 343 | 14.5 s, 22.5 s |
| 3b035d1 | 300 | 2% | 20 s | 0 | 52; 17 to 22% | 2,538 (345) | 358 | 17.6 s, 29.6 s |
| e98721f | 300 | 2% | 35 s | **2** | 41; 18 to 56% | 4,511 (692) | 347 | 19.5 s, **31.4 s** (24 late) |
| e98721f | 50 to 300 | 2% | 35 s | **2** | 209; 0% | 4,053 (490) | 386 | 16.8 s, **51.8 s** (348 late) |
| 0e28a2a | 50 to 300 | 2% | 35 s | 0 | 89; 24 to 40% | 4,203 (467) | 340 | 13.2 s, 24.8 s |

The repeats changed no limit, and served to separate the product from the machine. In all six runs, the slowest tip was in
flight during `flood`. Most of the excess at 40.3 and 51.8 s went away with idle CPU. The 31.4 s occurred with idle CPU, so
**two flooding members per group can break the 30 s bound when every link is at all its limits at once**. The sum in
`docs/architecture.md` leaves 0.5 to 2.75 s for transmission at 300 ms. The flood raised each later group's time for a
batch from about 4 s to between 7 and 10 s.

`source send --json` printed the element hash as `packet_hash` for an `Included` receipt. This was found by reading, and
affects no tip.

## Check of 80a2ad9

A checker that wrote none of the code compared the mission and `docs/promises.md` with the black-box check. The previous
section's table of checked promises still holds, and the check's 26 tests show that its rules can fail. It has no long
tip, key replacement or full disk, and stays at 10 tips/s. So of the changes below, its runs exercise only the parity,
the bound on shards and the receipt's JSON.

These are all the runs, with the release build (SHA-256 `ac884895…`), delays of 50 to 300 ms and data on tmpfs. At most
two ran at once, and at least 17% of the 32 cores was idle in every 10 s. **Each saved tip and each queued reply arrived
once and unaltered, and nothing else did.** No batch had under 1,000 packets, and all 11 attacks acted.

| Seed | Faults | Loss | Mbit/s | Exit code | Load average | Saved (after resume) | Refused | Receipt to inbox outside outages: median, max | Refused in outage windows | Replies |
|---|---|---|---|---|---|---|---|---|---|---|
| 703972 | Crashes | 0 | 1,000 | 0 | 6 to 41 | 1,246 (148) | 661 | 9.2 s, 16.5 s | 153 of 153 | 61 |
| 852823 | Cheaters | 1.00% | 1,000 | 0 | 14 to 53 | 4,281 (474) | 348 | 9.8 s, 17.1 s | 88 of 88 | 64 |
| 983072 | Cheaters | 2.00% | 200 | 0 | 5 to 51 | 4,208 (445) | 320 | 11.6 s, 20.3 s | 90 of 90 | 64 |

In the first run, resuming and delivering the pending tips took 88 s, against about 20 s in the others. No bound applies,
and the cause was not investigated.

### Review

It read `2faa7cb..80a2ad9`, 0e28a2a, b303286, a6abf5b and 9c406fd, and found no way to lose or repeat a tip or a part. A
running source's key follows the epoch alone, and with cover a refused slot looks like any other.

| Finding, open at 80a2ad9 | Evidence |
|---|---|
| The thief of a replaced key can move a long tip's later parts to a thread of the new key, which has no warning | Reproduced with the mock exit group. The thief reads part 0, and sends a forged part 1 first. `take_parts` then joins nothing with the real part 1, so it and the later parts start a thread of the new key. The thief's follow-up joins that thread. |
| A peer refills its parity budget by closing the connection | Computed. Each connection starts with 8 s of budget. With false reports and a reconnection every few seconds, a member of the group can get 32 frames per 20 ms: 10% of a 200 Mbit/s link, ahead of all batches. Without reconnecting it gets about 3%. `docs/architecture.md` still states 1/400. |
| An outbox can show which of a bucket's newsrooms is the recipient | Read. Only the recipient's replacement adds a new key to `candidates`; a neighbor's only removes one. A seized disk names the recipient if the tip is known to predate that key, as `saved_part_count` can now show. |
| A key's age is the order in which the inbox bound it | Read. If the old key is added after the new one, a tip with parts for both ends in a thread of the new key. |
| A lower `admission_rate` can leave a peer's stored shards above the new limit, which also drops its headers | Read. A lasting block needs two fetches of unknown size that each wait for the header of the other's sender. With a constant rate, no block was found. |

| Changed test | Verdict |
|---|---|
| `false_reports_cannot_raise_parity_beyond_the_budget` | **Weaker.** It now supplies the budget itself, so no test bounds `compute_parity_rate`, or parity across connections. |
| `full_disk_delays_effects_and_loses_nothing` | As strict on loss and order. **Weaker, as the design is,** in that a job's result and `DiskLow` need no longer arrive while writes fail. The refusal then comes from the suspended status, of which the new test asserts only the alarm. |
| `key_change_of_the_recipient_ends_a_long_tip_with_an_error` | Removed with its behavior. Its replacements are stricter: they check each part's key, index and reply key. |
| `stalled_member_is_not_asked_again` and the other users of `expect_tips_despite_member` | The same assertions, for a newsroom that has asked the member for an existing batch. A prefetch alone no longer qualifies. |
| The simulator's link tests | As strict, with exact ticks for the new model, and two more cases. The simulated times in `docs/promises.md` predate that model. |
| `decoding_time_of_one_peer_is_bounded`, `transfer/limits.rs`, the receipt check, `mixed_releases.py`, the waits of 5f27d0c, 2bb449a and bea81ab, the spool's tests | As strict or stricter. The first overflow test sets the rate that gives the earlier 64 MiB. |

The first three findings are fixed. `forged_part_keeps_the_later_parts_in_a_thread_of_the_replaced_key` is the checker's
reproduction with assertions, and `false_reports_on_new_connections_share_one_parity_budget` fails with a budget for each connection. The
third has `outbox_lists_a_new_key_whether_it_is_the_recipients_or_a_neighbors`. The last two findings remain.

## Check of b5c738d

A checker that wrote none of the code ran the black-box check. It covers receipts, delivery, batch sizes, refusal, replies
and the 30 s bound, at 10 tips/s. It has no long tip, key replacement or full disk, and does not check privacy.

These are all the runs, with the release build (SHA-256 `d9d4c83d…`), delays of 50 to 300 ms and data on disk. At most two
ran at once. Each saved tip and each queued reply arrived once and unaltered, and nothing else did. No batch had under
1,000 packets. **All three runs with cheaters missed the 30 s bound.**

| Seed | Faults | Loss | Mbit/s | Exit code | Load average | Saved (after resume) | Refused | Receipt to inbox outside outages: median, max | Refused in outage windows | Replies |
|---|---|---|---|---|---|---|---|---|---|---|
| 73101 | Cheaters | 1.00% | 1,000 | **2** | 21 to 237 | 4,090 (522) | 333 | 13.4 s, **49.7 s** (263 late) | 82 of 82 | 64 |
| 73102 | Cheaters | 1.99% | 200 | **2** | 21 to 238 | 4,010 (538) | 300 | 21.0 s, **51.4 s** (501 late) | 71 of 71 | 64 |
| 73103 | Crashes | 0 | 1,000 | 0 | 61 to 150 | 1,180 (160) | 623 | 9.4 s, 15.5 s | 145 of 145 | 57 |
| 73102 | Cheaters | 2.00% | 200 | **2** | 41 to 168 | 4,085 (483) | 322 | 15.1 s, **36.5 s** (89 late) | 85 of 85 | 64 |

The probable cause is a lack of CPU. A simulator job took 17 of the 32 cores on average despite nice 19, because it was in
another scheduler autogroup. The first two runs shared the rest, with up to 390 runnable threads. All late tips of the first
run, and 298 of the second, were in flight during their run's `flood`. The other 203 got receipts in the next 70 s, which
include most of the first run's flood. The last row repeats the second once, without another run with cheaters, to test that
cause. It still missed the bound, with under 3 idle cores during `flood`. No run had an idle machine or the previous code, so
a regression is not excluded.

### Review

It read `80a2ad9..b5c738d`, ran no Rust test, and found no way to lose, repeat or trace a tip.

| Finding, open at b5c738d | Evidence |
|---|---|
| The thief of a replaced key can continue its threads through the new key, with no time limit | Read. Since 0d356a8, `store_part` files any tip of two or more parts in an older key's thread with the same reply key. Before, it had to join a part in that thread. The page warns about such threads, but `docs/replies.md` and the comment on `compute_thread_digest` say that a replacement ends this. The new test's forged follow-up has one part. |
| Parity exceeds 5% at the start of a clean connection | Computed. The first 2.8 MB get about 10% more bytes in full blocks, against 4.5% before. A block of 10 datagrams gets 3 parity frames and one of 2 gets 2, where both got none. Measured over 70 s of a new network at 0.2 tips/s and an MTU of 1,500, parity took 2.4% of all bytes between relays. |

| Test | Verdict |
|---|---|
| `clean_link_has_under_5_percent_of_parity_in_its_first_7_mb_and_then_none` | **Weaker.** It averages over 7.0 MB instead of 2.5 MB. By computation, the previous version fails on this code, with 10%. |
| `parity_costs_under_5_percent_on_a_clean_link` | **Weaker.** It sends 18 MB instead of 6 MB, so it allows 0.95 MB of initial parity instead of 0.32 MB. |
| `measured_loss_costs_no_round_trip` | As strict on time, with the same three bursts. Slightly weaker on the least parity after the first 2.8 MB: about 4.5% instead of 6%. Stricter on the most. |
| `parity_continues_on_a_loaded_link` | The same change of both bounds, but parity must last three times as long. |
| `new_connection_repairs_2_percent_loss_without_a_report` | New. In a Python model of its seeded losses, the previous code fails with 8 missing datagrams. It also passes with 4 parity frames per 100, so it does not require the intended 8. |

### Follow-up by the author

The first two runs were repeated once, at the same time, with the same seeds and programs and without the simulator job. At least 16% of the cores was idle in every
10 s. Both passed, so the cause was the lack of CPU.

| Seed | Saved and delivered | Receipt to inbox outside outages: median, max |
|---|---|---|
| 73101 | 4,302 | 9.7 s, 17.9 s |
| 73102 | 4,128 | 12.7 s, 24.1 s |

A part now goes to an older key's thread only if that key has received a part of the same tip. The thief can still forge parts of such a tip, since the inbox cannot
tell them from the source's. The new parity test now requires 8 frames per 100.
