# Short jobs on the event loop

## Problem

With early cuts at 50,000 payments/s, a block has about 500 payments. Its ID check, first demands and three steps each took under 1 ms, and each
went to a worker and back: 34 context switches per block and node. Every allocation of a task was freed on another thread, which cost 3% in mimalloc's
remote free lists alone. On virtual machines that stall single cores, each hand-off is also a chance to meet a stall.

## Options

| Option | Verdict |
| --- | --- |
| The loop runs a job that the last one of its lane predicts to be short | Not built. The first block of a burst would stop the loop for its whole duration, and a task may read the disk. |
| A finishing worker polls the node itself | Not built. A worker has a higher niceness, and would hold the node's lock. |
| **The node states each task's input size, if the task cannot block** | Chosen. The driver runs a job inline up to an estimated 2 ms on one core, and 0.4 ms on several. |

A task counts as non-blocking if its entries are in memory, their checks end within the blocks that history keeps in memory, and its shard is unlocked.
That is a prediction: a wrong one delays the loop, and changes no result.

The first version ran each job at once. A sibling's decisions then waited behind the block's last step, and p50 rose from 12.8 to 14.3 ms, and from 12.5 to 14.6 ms.
A job now runs in slices of 0.15 ms, between which the loop serves its sockets and inputs.

## Results

`peak` at 50,000/s with `min_block_interval` 5 ms on three one-core nodes, on tmpfs. One binary without LTO ran both variants at the same time, on a machine with a load of 100.

| | Workers | Inline |
| --- | --- | --- |
| CPU time per node and block, three pairs | 5.80, 5.13, 5.06 ms | 4.43, 5.08, 4.54 ms |
| Context switches per node and block, last pair | 34 | 19 |

The guess of 20% was too high: the number of allocations, and not their thread, is most of the allocator's cost.

## Measuring response frames

The loop measured each response frame with a full serialization, only to bound its queue. That was 2.6% of all CPU time of `national` on three-core nodes, and a fifth of
the loop's. The queue now takes an estimate from the lengths of the lists.

## Lanes

The event loop itself runs short jobs that cannot block. It also answers small account reads of a shard whose lock is free, and a poll after queries alone visits only the query lanes ([why](read-path.md)).
A poll visits only the replicas that may have work, which each caches until it changes ([why](cost-per-block.md)).

A lane has at most one job in flight, but `ArchiveRead` has up to 16, of one read each. A higher niceness yields the CPU to the lanes above it.

| Lane | Work | Niceness |
| --- | --- | --- |
| `Log`, `Sequencer` | Group commit of the node's log; the sequencer's log | 0 |
| `IdCheck` | The ID check of a flush, in memory | 0 |
| `Compute` | One later round of the current block, for each shard that is ready | 5 |
| `Query` | Reads of accounts for clients, and of entries for siblings | 5 |
| `Recovery` | Opening shards, applying effects and writing received snapshots ([why](recovery-speed.md#recovery-beside-a-saturated-core)) | 5 |
| `Demand` | The first demands of a block | 7 |
| `ColdIdCheck` | The ID check of IDs that need a read | 10 |
| `HistoryQuery` | Lookups and exports for clients, and the sampled ID search | 10 |
| `Transfer` | Reads of blocks and snapshots for siblings that catch up | 5 |
| `Background` | Checkpoints, history and the scrub | 10 |
| `Archive` | Writing and comparing objects | 10 |
| `ArchiveRead` | ID checks and queries that need locally deleted blocks | 10 |
| `ArchiveMaintenance` | Local deletion, indexing deleted blocks, and the archive's scrub and repairs | 10 |
| `Head` | The leader's heads in the archive | 0 |
