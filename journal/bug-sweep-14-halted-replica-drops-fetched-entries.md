# sweep-14: During a halt, a replica drops most of the entries that it has fetched

Status: fixed

**Found by** the simulator, run by a model.

**How it showed.** In the wallet seed 5003733, no node served 60 s after the faults had ended. Only node 1 had the entries of block 16, and the others needed that block before they could vote.

**Cause.** Without recent cuts, a node drops entries once its log queue exceeds a sixteenth of its limit, because they may be a backlog from a pause. It dropped the answers to its own requests too.
Node 1 answers for all shards at once, so only the first shard or two got their entries, and the others asked again after 4 s. With the default limit, that needs over 16 MiB of missing entries in one block.

The first guess was a deadlock between the history backlog and the watermark. A print of each replica's state showed missing entries instead.

**Fix.** The entries of a replica's next block are exempt from that lower limit. The queue's full limit still applies. No cost is known.

**Test.** `halted_replicas_fetch_the_entries_of_all_shards_beside_a_long_log_queue` times out after 60 s without the fix, and recovers in 4 to 8 s with it. The seed passes too.
