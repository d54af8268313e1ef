# The recheck of 0.5 in the simulator

The reviewer, a model, wrote none of the product's code. All runs used the test profile on a shared machine of 32 cores, at load averages of 30 to 420. Those do not
affect the simulator. After cde71d1e, only tests, the lab's report and the page's compiler flags changed.

**No run lost, repeated or linked a tip. One kind of attack misses the 30 s.**

## Seeds

`qmix-lab simulate --seeds 0..2000` passed on cde71d1e: 43,918 tips, and 27,272 decisions, of which 7,158 followed a view change.

## Attack search

Each base has seed 1, 25 s of load, epochs of 20 s, 1,000 Mbit/s, one delay on every link, and the default rate for that delay. 240 ms is the longest that gets the whole rate.

```sh
qmix-lab simulate search BASE --scale SCALE --path-mbit 170 --rounds 12 --output worst.toml
```

| Commit | Delay, ms | Tips/s | Scale | Slowest tip from the receipt | From the submission, in that run |
|---|---|---|---|---|---|
| 19315ce6 | 300 | 2,006 | 200 | **30.1 s** | 33.5 s |
| 19315ce6 | 240 | 3,060 | 250 | 26.9 s | 34.4 s |
| 34aa1f4e | 300 | 2,006 | 200 | 26.1 s | 34.2 s |
| 34aa1f4e, 6 rounds from the first row's faults | 300 | 2,006 | 200 | 28.2 s | 31.7 s |
| cde71d1e | 300 | 2,006 | 200 | 26.0 s | 34.2 s |
| cde71d1e | 240 | 3,060 | 250 | 22.4 s | 30.3 s |

**The lower figures of the later commits are no proof of the bound.** The search climbs one path, and a small change sends it elsewhere.

### The late tips

In the first row, two entry members stall and tamper, so a batch takes 9.5 s there. In the middle group, two members stop during that batch, at the instant at which two others
restart after 15 s. Those count as honest, but need 4.3 s to catch up, and then compute their layers. The group takes 11.7 s instead of 5.

The jobs for each layer took that file to 28.2 s. I then applied the same change of members to the exit group too, by hand. That is `scenarios/simulated/worst-restarted-pair.toml`:

| Variant, on 34aa1f4e | Slowest tip from the receipt |
|---|---|
| As committed | **34.0 s** |
| A tenth of the load | **30.4 s** |
| Release 0.4, which admits half of the load | **31.5 s** |
| The restarts are 3 s earlier; 5 s earlier | 24.5; 22.8 s |

So the gap is old, and mostly independent of the load. It is a known issue, and is not fixed.

## Tracing

| Command | Commit | Batches | Linked by each pair, of 600 | Mean | Chance | Linked by each triple (control) |
|---|---|---|---|---|---|---|
| `qmix-lab trace --members 0,1` | 19315ce6 | 3 | 3 to 8 | 4.8 | 5.1 | 600 |
| The same, three runs | cde71d1e | 3; 3; 4 | 2 to 6; 3 to 7; 6 to 12 | 4.3; 5.2; 7.0 | 5.1; 5.1; 6.4 | 600 |
| With `--members 2,5 --large-packets 19302` | 19315ce6; cde71d1e | 2; 2 | 2 to 7; 2 to 7 | 3.7; 3.3 | 3.7; 3.7 | 600 |

Two whole groups and a pair also stayed at chance. Each run found 63 layer keys during the epoch, none afterwards, and no tip or address in a file. One more run on cde71d1e ended
before its attack, because three entry members did not answer a source in time. It had a lowered priority at a load average of about 150, but that cause is not shown.

The active attacks passed on cde71d1e: 35 tests of `qmix-lab/tests/privacy`, 12 of `qmix-crypto/tests/attacks` and 170 of `qmix-client/tests/source`.
`qmix-lab open-pages --seed 2` and `qmix-lab repeated-sender` gave the threat model's tables on 19315ce6.

## Mutations

I ran `crates/qmix-lab/mutations/run` in parts, from a copy that continues after a patch that does not compile.

| Patches | Sources | Result |
|---|---|---|
| 57 that a seed must detect | 19315ce6, `SEEDS=0..300` | 54 detected |
| The other 3 | 6f813341, `SEEDS=300..2300` | Detected by seeds 302, 383 and 1094 |
| 35 that a test must detect | 6f813341 | 34 detected, and the last by a new test |
| 2 of files that changed later, and 1 for the peers' shares | cde71d1e | Detected |

- `validity-by-clock` applied, but no longer compiled. CI checks only that patches apply.
- `reply-row-padding-unchecked` survived. Its test changes an answer's last byte, which is padding only if the last section's row is not the longest. The product's check was intact.
  A unit test now changes every byte of rows of three lengths.
- `certified-object-not-fetched` is the weakest: one seed of 1,095 was late by 0.9 s. `any_three_members_supply_an_object_after_one_request` detects it too.
- 19 patches are new: 9 for feeds, 6 for a new page's first contact, 3 for the batched pairing check, and 1 for the peers' shares.

## Review

I read 85f51674, 5d7d6aa2, and the changes to code, tests and scenarios from 19315ce6 to f65cbafa. Of the lab's load generator and the black-box check I read only the changed checks.
I found no wrong result, loss, unreadable stored format, or deleted code that 0.4 needs.

- **The batched pairing check** has factors of 128 random bits, checks the subgroup, refuses a key at infinity, and requires a quorum for each claim.
- **The burst's revert** is the exact inverse of 6ca0f685. Its test's limit is the one from before that commit.

These have new costs:

- A burst of a quarter of the open rate opens cascades for ten times its load, so a flood that thins the crowds is about four times smaller.
- Stalling cheaters can make a cascade shed 75% of its first requests from 250 packets per batch on, instead of from 40% of its rate.
- Cutting off one of two open cascades at 40% of their rate leaves four open, instead of three.
- A newsroom that reads pages holds four connections to each open cascade, instead of three.

These are less strict:

- 94b07c02 removed `replacement_under_load_opens_no_further_cascade`, which its parent had added. It would fail; a unit test covers only the dip of the load.
- `stand-in-quarter.toml` rises 12.5-fold instead of 50-fold, at four times the slope. Both stand-ins have epochs of 170 s instead of 100.
- A phase's offered packets exclude those that the generator skipped. A skipped tip still counts as not saved, and skipped cover still fails no run.
- The tests of programs of 0.1 to 0.3 beside newer ones are deleted with their code, among them `tests.upgrade --mixed` and two known issues. The upgrade test no longer requires that a newsroom of 0.1 gets every tip before its own upgrade.
- Two tests expect four polled exit members instead of three.
- The simulator charges a run's first layer for more of the same total work. The known issue of saturated processors became an ordinary test after that and the jobs for each layer, and I did not separate the two.
