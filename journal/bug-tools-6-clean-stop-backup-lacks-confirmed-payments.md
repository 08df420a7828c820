# tools-6: After SIGTERM to all nodes, a backup of all their directories lacks confirmed payments

Status: partly fixed

## Who found it, and how it showed

The tester of the operator's tools, a model acting as a tester. All nodes got SIGTERM under load. A backup of their directories ended one block before the last confirmed one, without a warning.

## Cause

A block is answered before its effects are logged, and a backup of stopped nodes reads only logged effects.

## Fix

Only the silence is fixed. The command names the later blocks that are not idle in the sequencer's log, and says how to include them. A truncated log gets the same warning.

## Tests and scripts

`directory_of_the_first_release_is_backed_up` requires the warning. The script depends on timing, and was not rerun.

## Cost

None.

## What remains

The backup still lacks those blocks: `known_bug_backup_of_stopped_nodes_lacks_blocks_without_logged_effects`. The fix is to execute the later cuts from the logged
entries, with all shards in one process. It was not attempted, for lack of time.
