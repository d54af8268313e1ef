# A relay that was down at a removal never logged that the data can be deleted

**Found by** a model tester of the operators' tools, with relays as separate processes.

**How it showed.** The guide forbids deleting `cascade-<id>` until the log says so, and it never did.

**Cause.** The relay logged that only when it stopped a running member or store.

**Fix.** Each start names the data of every removed or ended cascade that the directory does not assign to the relay.

**Cost.** The line repeats until the operator deletes the data. A cascade that an authority before 0.4 ended is not in the
directory, and gets no line.

**Test.** The last restart in `absent_newsroom_and_lying_relay_neither_block_a_replacement_nor_cost_a_tip`.
