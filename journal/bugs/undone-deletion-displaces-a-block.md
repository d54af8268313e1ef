# After a crash, a block whose deletion was undone displaced the acknowledged one

**Found by** a model that ran the faults of simulator seed 2929 under 1,440 other schedules. In four, an honest gateway with
an intact disk sent two different blocks for one height. All four pass with the fix.

**Cause.** A start deletes the blocks that the member had stored but not acknowledged, and their gateway then cuts new ones at
those heights. A deletion is not durable before the new block is acknowledged, so a second crash can leave both on the disk.
The next start kept the one with the lower digest and deleted the other, even if that was acknowledged or certified. The member
then lacked a block that it had promised to keep. If that happens at every holder, the block's saved tips are lost and the
cascade stops. It was not reproduced on real relays, where the crash must come between the acknowledgement and the deletion.

**Fix.** A start keeps all blocks of a height. The acknowledged chain selects among them, and the certified chain overrides that
whenever the member learns it. The others are deleted when the height is retired.

**Cost.** None, except for those files.

**Tests.** `saved_packets_survive_a_start_with_forks_of_their_block`,
`gateway_resends_the_block_that_it_acknowledged_after_a_start_with_forks`.

**Other instances.** No other blob is looked up by only a part of its name.
