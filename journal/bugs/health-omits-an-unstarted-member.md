# `/health` and the metrics omitted a member that could not start

**Found by** a model tester of the operators' tools. A file had the name of a new cascade's directory. `qmix status` named the
relay, but its `/health` gave 200 and no gauge changed.

**Cause.** Both looked only at the running members.

**Fix.** The status lists the cascades that name the relay and have no running member, which also covers a start that hangs.
`/health` then gives 503, and `qmix_catching_up` is 1, for which an alert exists.

**Cost.** One field in `/v1/status`.

**Test.** `health_and_metrics_report_a_member_that_cannot_start`.

**Other instances.** The store of a removed cascade that cannot open was already reported.
