# runner-2: A node with another copy's shard files can keep running although it is outvoted

Status: not reached

**Found by** a script of the tester `runner`, a model. **Promise:** F9.

**How it shows.** As in the script of operator-5, a node starts with the shard files of a separately run copy of the cluster, after its siblings have recycled their logs. It keeps its own sequencer files.
In two of three runs it had not exited after 390 s, and the cluster was not `healthy`. At `89d3343`, it exited in three of three.

**Cause.** Not traced. In a further run, the node logged different digests, and then kept fetching the effects of one block that did not continue its digest.

**Test.** `test_node_with_the_shard_files_of_another_copy_exits` is the expected failure. It depends on timing, and showed the bug in one of three runs.
