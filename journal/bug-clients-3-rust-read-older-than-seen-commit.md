# clients-3: A Rust client's default read is older than a commit that it has just seen

Status: fixed

**Found by** the tester `clients`, a model acting as a tester. **Promises:** B9, R4, C4.

**How it showed.** A client saw a commit in block N through `IndexClient` or `get_current_block`. Its next default read of two accounts gave block N - 1.

**Cause.** Only outcomes and replicas' answers raised the newest block, and a read of several shards asks for exactly that block. `IndexClient` has its own connections,
so it neither reported its block, nor waited for the client's, nor noticed `close`.

**Fix.** `get_current_block` and every answer of the index record their block in the driver pool, which each read consults. An index read with a `min_block` also waits
for the newest block, unless its period ends earlier. The gateway opts out of that wait, because its callers track their own blocks and `min_block=0` must not wait.
A pending or later index read of a closed client fails with `Closed`. Python now also records the block of an error, such as `account_not_found`.

**A rejected design.** Recording each barrier in the core would make `get_current_config` and `get_lineage` count as having seen a block. A program's first default read
would then no longer be current. Those calls record nothing. Neither do node statuses and traces, which describe single nodes, including ones that have diverged.

**Tests.** `session_reads.rs` in the cluster tests, and `test_block_of_an_error_counts_as_seen` in Python. The script fails on be566a7 and passes now.

**Cost.** A default read after `get_current_block` waits until that block is finished. A Rust index read with an old `min_block` can now wait, or fail with `Behind`.

**Without the fix.** Each test of `session_reads.rs` fails without its part, the recorded block or the index's wait. The Python test fails too.
