# Journal

One entry per design decision: the problem, the options tried with their figures, and what failed.
Figures are those of the commit that recorded them. [The docs](../README.md#documentation) state the present.

| Area | Entry | Question |
| --- | --- | --- |
| Execution | [merge-rule](merge-rule.md) | How do shards share an account's allowance? |
| | [pass-count](pass-count.md) | How many passes does a block need, and in what order do they grant? |
| | [renewals](renewals.md) | What must a later pass send again? |
| | [shard-cost](shard-cost.md) | What does a larger shard count cost? |
| | [netting](netting.md) | How does a block spend its own credits, and answer after two rounds? |
| | [executor-speed](executor-speed.md) | Which data layout and encodings make execution cheap? |
| | [payment-cost](payment-cost.md) | Which changes lower the CPU time and the bytes per payment? |
| | [executing-replicas](executing-replicas.md) | Should every replica execute, or should some copy effects? |
| Network | [exchange-layout](exchange-layout.md) | How do a block's rounds travel between nodes? |
| | [exchange-relay](exchange-relay.md) | How do large rows keep their frame count low? |
| | [routes](routes.md) | How do slow machines stay off the critical path? |
| | [fastest-row](fastest-row.md) | How does a late row cost its callers nothing? |
| | [bulk-connections](bulk-connections.md) | Why did eight-core machines collapse with idle cores? |
| | [connections-and-threads](connections-and-threads.md) | How does a node use its sockets and cores? |
| | [resource-limits](resource-limits.md) | What stops one caller from exhausting a node? |
| Load | [flush-timing](flush-timing.md) | When must a node flush so that no batch misses its cut? |
| | [overload](overload.md) | How much does a node admit during a backlog? |
| | [flow-control](flow-control.md) | How does one controller replace the budgets and windows? |
| | [admission-window](admission-window.md) | How is an overload regulated without swings? |
| | [populated-heap](populated-heap.md) | How does a large block avoid page faults? |
| | [block-interval](block-interval.md) | What do shorter blocks cost, and how much latency do they save? |
| | [pipelining](pipelining.md) | What can a replica do for the next block while it waits? |
| | [id-check](id-check.md) | How do old IDs stay off the critical path? |
| | [id-window](id-window.md) | What do the ID window and an append to history cost, at each lag and ID age? |
| | [idle-blocks](idle-blocks.md) | Which blocks need no rounds? |
| | [performance-runs](performance-runs.md) | What did earlier commits measure on separate machines? |
| | [single-machine-runs](single-machine-runs.md) | What did earlier commits measure on one machine? |
| | [scaling](scaling.md) | How does capacity grow with machines, and what limits it? |
| | [block-trace](block-trace.md) | How does an operator find the node that a block waited for? |
| | [multi-core-nodes](multi-core-nodes.md) | What limits nodes with 8 cores? |
| Sequencer | [sequencer-messages](sequencer-messages.md) | Which messages and timers give a fast failover at a low cost? |
| | [partial-partitions](partial-partitions.md) | How does a node reach a leader to which it has no link? |
| | [timing-rules](timing-rules.md) | Which scenario fails without each timer? |
| | [voter-recovery](voter-recovery.md) | How does a voter restart when its disk may be old? |
| | [catch-up](catch-up.md) | How does a replica catch up without delaying its siblings? |
| | [followers](followers.md) | How does a slow or returning node shed load without moving data? |
| | [replica-placement](replica-placement.md) | Which replicas move when nodes change? |
| | [speed-placement](speed-placement.md) | When does a slow node give shards away? |
| | [versions](versions.md) | How do nodes of two versions run together? |
| Storage | [write-ahead-log](write-ahead-log.md) | How are records synced, recovered and removed? |
| | [history-store](history-store.md) | How does the duplicate check stay cheap as history grows? |
| | [history-runs](history-runs.md) | What did earlier commits measure as history grew? |
| | [random-ids](random-ids.md) | What does the duplicate check of random IDs wait for? |
| | [late-ids](late-ids.md) | What does the duplicate check cost for IDs that arrive late? |
| | [scrub](scrub.md) | How is corruption found before a second replica has it too? |
| | [segment-growth](segment-growth.md) | How do the file count and the restart time stay small? |
| | [index-memory](index-memory.md) | What does a random ID cost within the filters' memory, and past it? |
| | [history-repair](history-repair.md) | How is a corrupt file repaired without deleting it or stopping the replica? |
| | [archive](archive.md) | How does history leave the disks, and stay readable? |
| | [archive-repair](archive-repair.md) | What happens when an archive object is corrupt or lost? |
| Client | [client-batching](client-batching.md) | When does a client flush? |
| | [client-failover](client-failover.md) | How does a client tell a failed node from a busy cluster? |
| | [client-configuration](client-configuration.md) | How recent is a client's configuration? |
| | [interfaces](interfaces.md) | How do HTTP, import and export work, and how fast? |
| | [file-ids-and-cursors](file-ids-and-cursors.md) | Why are look-alike IDs invalid, and why does a cursor need a file? |
| | [indexer](indexer.md) | How are an account's entries indexed, exactly once, outside the payment path? |
| | [index-integrity](index-integrity.md) | How does the index notice lost rows, and which indexer gets the queries? |
| | [feed-speed](feed-speed.md) | What limits the speed and the memory of the feed's readers? |
| | [import-order](import-order.md) | How does an import equal a serial ledger, and stay parallel? |
| | [settlements](settlements.md) | How are refunds and captures bounded without state in the nodes? |
| | [gateway](gateway.md) | How do tokens share a gateway, and what does it cost? |
| | [many-clients](many-clients.md) | Why do 500 clients prolong an overload? |
| Backup | [backup](backup.md) | How is a lost cluster restored without pausing a running one? |
| | [backup-audit](backup-audit.md) | How does a cluster know that a restore would succeed? |
| | [replay-after-restore](replay-after-restore.md) | How do lost operations get their old outcomes again? |
| Verification | [baseline](baseline.md) | What did the first complete version measure? |
| | [benchmark-verification](benchmark-verification.md) | How is a run of millions of payments per second verified? |
| | [simulator](simulator.md) | How are rare interleavings tested, and which bugs did that find? |
| | [independent-check](independent-check.md) | Do the guarantees hold under faults, by a second checker? |
| | [history-checker](history-checker.md) | How are the guarantees checked from what clients saw? |
| | [library-assumptions](library-assumptions.md) | Do raft-rs, rustls and Linux behave as the code assumes? |
| | [fuzzing](fuzzing.md) | What did coverage-guided fuzzing of the decoders find? |
