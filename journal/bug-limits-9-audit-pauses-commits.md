# limits-9: `audit` pauses commits while it summarizes a shard

Status: fixed

**Found by** a model's review of limits, and reproduced by the developer `remainder`, also a model.

**How it showed.** Three one-core nodes, 20 ms blocks, and one shard of 20M accounts. In three audits, the slowest payment took 0.67 to 0.81 s and the slowest read 0.66 to 0.93 s. Without an audit, both took at most 0.08 s.

**Cause.** `Summarize` held the ledger's mutex for the whole account table, and `audit` sends it to all replicas together.

**Fix.** A summary takes one task per 131,072 accounts. Between tasks it pins its block and returns to the query queue, so blocks and reads go on.
Asking the replicas in turn was rejected: it helps neither with one row, nor while a row is down, nor against an older command.

**Tests.** `summary_releases_the_ledger_for_a_later_read` and `summary_in_steps_ignores_the_blocks_between_them`. In three audits of the same cluster, the slowest payment now took 0.04 to 0.05 s, and the slowest read 0.03 to 0.05 s.

**Cost.** Each task undoes the blocks since the audited one, as a page of an export does. The whole command, which also compares history, took 20 to 23 s, against 15 to 23 s before, on a busy machine and with a development build against a release build.

**Without the fix.** With one task per summary, the first test fails.
