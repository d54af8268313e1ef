# A lost shard waited behind all later batches

- **Found by:** a model tester, in the simulator only.
- **How it showed:** Release 0.4 with `worst-derived-rate.toml`, an `admission_rate` of 3,500 and `--scale 250`. A former flooder of the middle
  group got the handoff of batch 5 after 18 s, and its group needed it. The slowest tip took 47.4 s. Rates of 3,300 and 4,000 did not show it.
- **Wrong guess:** The handoff arrived just as the 20 s watchdog fired, so that looked like its cause. It came 0.1 s earlier, when the entry had
  run out of later batches.
- **Cause:** One of the three remaining holders had lost its queue with the first send. It answered the request as a repeat, and
  [repeats follow all first sends](moving-faults-on-slow-links-are-late.md) to that peer. So the shard waited behind four repeats of retired batches and the first sends of
  batches 6 to 10, none of which the peer could use. Any lost connection on a full path does the same, for steps too.
- **Fix:** After a lost connection, the first repeat of each open batch's fragment is a replacement. It takes the lost one's position in that
  peer's queue, and still yields to other peers. A request to resynchronize does not count, since flooders send those all the time.
- **Tried:** Sending it as a first send. That gave the same 38.9 s, and was 1.2 s faster in one of seven runs with a restart or partition beside two faulty
  members. But a cheater can reconnect at will, and would then get its whole share at the oldest batch's priority, ahead of honest peers.
- **Result:** 38.9 s on release 0.4, for which that rate is an overload. With layer order 3, the same faults on members 2 and 6, 0 and 2, and 3 and 6
  take 0.6 to 1.0 s less at four rates from 3,100 to 3,700. The seven other runs changed by at most 0.2 s, either way.
- **Tests:** `only_a_lost_connection_turns_the_next_repeat_into_a_replacement` and `replacement_precedes_later_batches_once_and_yields_to_other_peers`.
