# leads-4: A move to a node with a full disk is not cancelled, and blocks re-replication in another row

Status: not reached

**Found by** the tester `leads`, a model acting as a tester. **Promise:** F13.

**How it shows.** A replica moves to a node with a full disk: the move is not cancelled, and blocks re-replication in other rows.

**Suspected cause,** from reading the code. `advance_moves` (`crates/sequencer/src/placement.rs`) cancels a move only if the destination is being removed or sends no reports.
A node with a full disk keeps reporting, and there is no timeout on progress. A shard has one move at a time, so `start_moves` starts none for
these shards in any other row.

**Test.** [`test_move_to_a_full_disk_does_not_block_rereplication`](../tests/known_bugs/test_membership.py), an expected failure.
