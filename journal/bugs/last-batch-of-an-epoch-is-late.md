# Two faulty members make an epoch's last batch late

**Found by** `simulate search` at 1,330 tips/s on 1,000 Mbit/s, with 300 ms on every link. With fixed members it reached
30.7 s in its 20 rounds (`worst-last-batch.toml`). With moving ones it reached 30.07 s in round 13, and was then stopped.
The earlier searches had about 10 rounds. It is still open.

**Cause.** In both cases the late tip was saved at 18.5 s, with epochs of 20 s. I traced only the moving one, where no stage
is stuck. The tip waits 4.6 s for the epoch's last batch, which has 12,750 packets. Its agreement takes 4.2 s, each group
mixes it for 5.3 s, and the newsroom takes 2.2 s. So the [sum of timers and delays](../../docs/architecture.md#delivery-bound)
leaves too little for transmission.

**Attempt.** I first blamed [stored junk](junk-displaces-a-former-flooders-shards.md). That fix left the time unchanged. A
lower derived rate would shrink the batch, and was not tried.

**Test.** `known_issue_two_faulty_members_make_an_epochs_last_batch_late`.
