# manuals-3: `node add` chooses the ID of a removed node

Status: fixed

**Found by** the tester `manuals`, a model. 0.3.0 has it too.

**How it showed.** The highest node was removed after its node file had been moved to its host. `node add` without `--id` then failed.

**Cause.** The command knew removed IDs only from remaining node files.

**Fix.** If the sequencer rejects a default ID as removed, the command tries the next.

**Tests.** `default_node_id_skips_a_removed_node_without_a_node_file` fails without the fix. The tester's script passes, in one run.

**Cost.** One rejected command per such ID.
