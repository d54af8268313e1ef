# Review of packet format 2

## Problem

Format 2 checks a packet once, at the entry, so one path around that check would let a cheater remove a chosen tip. The
model that wrote the format also wrote [its attacks](packet-format-2-cryptography.md#attacks). Two later model reviews,
neither of which wrote the format, read it against the design. This is no outside audit, and has no formal proof.

## Defects

The first review found these. The second checked the fixes, and found no other in the product.

| Defect | Test |
|---|---|
| After an upgrade, a sealed member could not acknowledge cover above a block that it lacked. With f members down, the epoch never ended. | `sealed_member_acknowledges_cover_above_blocks_that_it_lacks` |
| A lane at the cap on unbatched blocks took no cover, with the same effect. | `lanes_with_the_most_unbatched_blocks_take_cover` |
| The Python client refused a format-2 epoch whose entry keys had no bucket count. | `test_bucket_count_is_that_of_the_exit` |

## Paths into a batch

| Path | Check |
|---|---|
| A source's post | The gateway calls `verify_packets` on it. |
| A pushed block | The same function runs in a job, before the block is stored or signed. |
| A fetched block, also after a lost disk | Only its Merkle root. It is stored once the certified chain names it, so f+1 honest members have verified it. |
| A block on disk | None. It was checked before it was stored, and is deleted if it is above the lane's head. |
| An epoch's archive | It has element hashes and no packets. f+1 members must send the same manifest. |
| A later group | 2f+1 members have certified its input, and it filters by element again. |

## Rules

| Rule | Test | Control |
|---|---|---|
| Members verify blocks | `variant_of_a_packet_is_refused_by_gateways_and_by_members` | `control_without_signatures_loses_the_victims_tip` |
| One predicate | `gateway_and_members_agree_on_packets_with_torsion_unless_their_predicates_differ` | Strict and batch checks |
| No key of small order | `key_of_small_order_is_rejected_although_zip_215_accepts_it` | ZIP-215 alone |
| A wide-block cipher | `newsroom_cannot_remove_a_tag_unless_layers_are_plain_ctr` | CTR |
| The filter hashes the element | `negated_key_is_a_repeat_unless_the_filter_hashes_the_edwards_form` | The Edwards form |
| So does the inclusion query (added) | `delivered_packet_is_not_excluded_unless_the_query_hashes_its_posted_form` | All 7 members exclude a delivered packet. |
| Cover comes from a map | `output_of_cover_is_unpredictable_unless_its_scalar_is_derived` | A derived scalar |
| Uniform bodies, and full redraws | `tips_resemble_derived_cover_unless_the_encoding_omits_a_random_choice` | Eight encodings |
| The exit certifies the bucket count | `selector_follows_the_bucket_count_of_the_exits_keys_alone` | The entry's and the directory's counts |
| The exit rewrites bodies | `cover_passes_every_check_that_a_tip_passes_at_the_exit` | Random entries |

As a one-time check, the verification of blocks was removed from the source. The tests of variants, of early cover and of a
copy in the next epoch then failed.

## Two deviations from the design

**GMAC and CTR share a key: accepted.** GMAC encrypts the blocks with counters 0 and 1 under the zero nonce. A key stream
encrypts counters 2 to 134 under any nonce. These inputs never meet, so the two are independent as long as AES is a
pseudorandom permutation. The key stream's tag would reveal a GHASH value, and must stay discarded. The head has its own
key. The nonce has 96 bits instead of 128, which is harmless for a key that serves one packet at one layer.

**Bit 255 carries the sign: accepted.** An attempt draws the seed, negation, low-order part, branch and padding bit. Those
values correspond one to one to the 48-byte strings that decode to the point, so rejection sampling is uniform over those
strings, bit 255 included. Cover is decoded by the same rule. The uniformity test has a statistic for the sign.

## The 64 selector ranges

`qmix-lab repeated-sender` gives the chance of naming the mailbox. These rows have equal popularity, an idle network and a
source without cover.

| Mailboxes | Buckets | Guess | 1 tip | 10 | 100 | 1,000 |
|---|---|---|---|---|---|---|
| 12 | 1 | 8.3% | 8.3% | 8.3% | 8.3% | 8.3% |
| 12 | 12 | 8.3% | 11.9% | 24.7% | 80% | 100% |
| 16 | 2 | 6.2% | 7.1% | 8.9% | 12.1% | 12.5% |
| 4,000 | 500 | 0.025% | 0.093% | 2.5% | 12.5% | 12.5% |

By default 12 mailboxes share one bucket, so the rule reveals no recipient there. A small network's bucket always has more
cover than one of a full network. The rule's cost is that a bucket's size shows the number of tips within about 4. The command
prints `FAILED` for the first three rows, because guessing alone misses its goals for 4,000 mailboxes.

## Tracing

One run of `qmix-lab trace --members 0,1`, with 600 tips in one batch: pairs linked 1 to 3 (mean 1.8), and two whole groups
with a pair 1 to 4 (mean 1.9), against 2.3 by chance. Every triple linked all 600. Disks and memory held 63 layer keys during
the epoch, and none after it. The first review's run had means of 2.4 against 2.2.

## Limits of the upgrade

These come from reading, and are documented instead of fixed. The last batches of format 1 take no new tips, so one may
have a single sender. Their lanes have no rate limit, since cover must pass, so a cheater can delay them with 256 blocks each.

## Tests that changed since release 0.2

| Test | Verdict |
|---|---|
| `privacy/variants.rs` | Was weaker: two bits of the body were altered, instead of every 16th byte. The signature's test now alters every byte. |
| `privacy/cover.rs` | Was weaker: it no longer required cover in every bucket, and lost a control. Both are restored. |
| `privacy/replay.rs` | The next-epoch test did not show that its path takes a valid packet. It does now. |
| `privacy/slices.rs` | Bounds scaled by 1,001/1,051, as the cover is. The threat model still had the old odds. |
| Overload with a false bandwidth | Was weaker: it ignored lost, repeated and altered tips. Restored. Tips of the first 50 s may be late, as in the window test that it replaces. |
| Overload with the true bandwidth | Its load was twice the admitted rate, and is again twice the link's capacity. **Weaker, as the product is:** it requires about 850 tips/s on 400 Mbit/s instead of 1,197, although now under a flood too. |
| Links too slow for the cover | **Reversed by design:** late tips and an alarm, instead of a refusal |
| Late batches in `entry/tests/admission.rs` | **Weaker by design:** a refusal within 70 s instead of 40 s |
| The simulator's variants | **Weaker, with cause:** only one source's, and only through a cheating gateway, since an invalid block stops its lane. Without the check of blocks, 2 of 400 seeds fail. |
| The `replay` cheater | As strict: variants and old epochs' packets now come in blocks, since its own gateway refuses them. |
| `byzantine/overload.toml` | Was weaker: smaller packets left it at 1.6 times the admitted rate, of which it required 72%. Links of 470 Mbit/s instead of 545 restore 2 times and 90%. One run passed with 1,767 tips/s, the slowest 13.8 s after its receipt. |
| `tests/transfer` | Same assertions, but only for layer order 1 |
| Entry latency, the ramps, `capped-links` | Stricter |
| `idle` | Fault-free again, with a bound of 20 s instead of 25 |
| Cover chunks, repeated frames, the bandwidth probe | Removed with their mechanisms |
| The S3 archive | Moved to the operators' tests |
