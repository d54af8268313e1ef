# A cascade that was removed before it had drained later got a last batch

**Found.** A model tester of the authority suspected it from the code, and a test reproduced it. Another tester then showed
it on real relays.

**Cause.** `cascade remove --force` with a custodian recorded the latest batch, and nothing else. The second
`cascade remove` took that for the end of a drain. It passed while newsrooms lacked later batches, which the cascade had
made until the publication. It also published the number as `last_batch`, so no inbox reported a gap.

**Fix.** The directory marks such a cascade, in a named value of its custodian that earlier readers ignore. Its checks use
the latest batch that f+1 stores report, and it ends without a `last_batch`.

**Cost.** Every inbox reports a possible gap when its service ends, and now also [at the removal](forced-removal-reports-gap-late.md).

**Test.** `forced_removal_to_a_custodian_gives_no_last_batch_and_later_batches_are_awaited`.

**Other instances.** `mailbox retire` and the choice of a further custodian used the same number, and now use the latest
batch.
