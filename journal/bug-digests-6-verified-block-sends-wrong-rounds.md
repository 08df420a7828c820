# digests-6: The rounds of a verified block reach a second row unchecked

Status: fixed

**Found by** seed 39104 of the simulator, once in about 70,000 seeds. **Promises:** B10, F9.

**How it showed.** Node 3 miscomputed amounts while node 4 of another row followed. Node 4 later executed that block, and computed other messages than the correct node 2.
Two rows with the same wrong input can be a majority for a wrong digest. The simulator stopped at the first difference, before any client had a wrong result.

**Cause,** inferred from the trace. A round needed no sibling's digest once its shard's block was verified. But the shard's digest covers its effects and state, and not its messages.
Shard 8 of node 3 had wrong messages in step 3, and still the correct digest.

**Fix.** The exception is deleted. Every round that leaves its row needs a sibling's equal digest.

**Cost.** A lagging replica cannot get a round from another row if only one replica still has it. It copies the block instead. Not measured separately.

The other order of messages exposed a slow machine that told a new client it was current, in `new_clients_avoid_a_row_of_slow_machines`. A slow log write showed its lag for only one feed update.
It now does for one ping interval. Of 300 seeds of that scenario at a slowdown of 100, 14 failed before and none after.

**Test.** `wrong_messages_of_a_verified_block_reach_no_second_row` runs that seed, which [no longer reaches the trigger](weakened-tests.md#pinned-seeds).
