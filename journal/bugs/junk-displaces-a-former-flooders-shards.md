# A former flooder's junk displaced its real shards

**Found by** a model developer, when additional heartbeats changed the course of `worst-moving-flood.toml`: a handoff took
5.9 s instead of 0.2, and the slowest tip 30.5 s.

**Cause.** A member drops a flooder's junk when that peer resynchronizes. But bulk data arrives later than that message,
so junk could still fill both the peer's budget and its reservation for an object. The real shard was then dropped at
every retry, until a batch retired. With two other members stopped, the batch needed that shard.

**Fix.** If a shard of an attested sender has no room, the member drops that sender's shards with an invalid index. If
that is not enough, it drops all of them for that object, at most once for each request.

**Cost.** A cheater can replace its shards once more for each request, which can cost one more decoding.

**Test.** `junk_under_the_name_of_an_object_does_not_displace_its_shards`. The run that showed it was of an unreleased
build, and was not repeated.
