# spills-3: A repeated replay refuses conflicting updates in the later feed

Status: fixed

**Found by** the tester `spills`, a model acting as a tester. **Promise:** K9.

**How it showed.** A ledger was restored to a block within a replay. The advised repeat, with the later feed of the ledger that ran the replay, was refused if a block of that feed had two conflicting updates of one account. No release has it.

**Cause.** The first fix of [replays-3](bug-replays-3-advised-repeat-cannot-unlock.md) replaced the details of the new restore with those of the earlier one. The files have rows of two ledgers, but the command then knew only the shard count of the first.
The same replacement refused a later feed that continued for over 1,000,000 blocks.

**Fix.** The configuration keeps every restore of the chain, and each orders the blocks of its origin. A block that two origins with different shard counts can have decided has no order. The conditions for releasing the lock are unchanged.

**Tests.** `repeated_replay_orders_the_conflicting_updates_of_each_ledger` failed with the reported message. The tester's script is lost.

**Cost.** As for replays-3.
