# leads-4: A move to a node with a full disk is not cancelled, and blocks re-replication in another row

Status: fixed

**Found by** the tester `leads`, a model acting as a tester. **Promise:** F13.

**How it showed.** A replica moves to a node with a full disk: the move is not cancelled, and blocks re-replication in other rows.

**Cause.** Placement took a node for down only if it sent no reports, and a node with a full disk goes on reporting. Its reports showed only a stall of the sequencer's own files, which a non-voter rarely writes.

**Fix.** A node also reports a stalled disk while it has no space for its replicas, and `ReportTable::is_down` counts from the last report without a stall. So no move to such a node starts, a running one
is cancelled after 10 s, and its row copies its shards after `rereplication_timeout`.

**Safety.** A joining replica has no vote, so a cancellation loses nothing. A replica that leaves the full node is deleted by the rule of every move: once the watermark of the new placement has passed the switch.

**Cost.** A node whose disk is too small for its share gets moves again whenever it has space.

**Test.** `move_to_a_full_disk_does_not_block_rereplication` in the simulator's [full_disks.rs](../crates/simulator/tests/scenarios/full_disks.rs).

**Script.** It showed the bug on be566a7, and passed with the fix, in one run each. Its variants were not run.

**Without the fix.** The simulator test passed: its disk had no free byte. With 16 KiB free, it fails unless the node reports its full disk.
The new `move_whose_destination_runs_out_of_space_is_cancelled` fails then too, and also if `is_down` ignores the stall.
