# known-11: `status` and `audit` misreport

Status: fixed

**Found in** the documents and the code. **Promise:** O6, O7, O10.

**How it shows.** Nodes are unreachable for the command, or have no quorum: `status` says `unavailable` while the ledger commits, or shows block 0, and `audit` passes without those nodes.

**Cause.** `ClusterHealth::assess_samples` (`crates/cli/src/health.rs`) counts a node that it cannot reach as down, and takes the block from the nodes' last cut, which a node without a quorum lacks. `AuditReport::ok` (`crates/client/src/audit.rs`) ignores `unreachable_nodes`.

**Fix.** If a majority is unreachable but some node serves, `status` takes a second sample, and is `degraded` if a newer block has become durable. Without a quorum it shows the newest stored block. `audit` says that it is incomplete, and exits with 4, if it could not check a node.

An archive error stayed for a minute after the outage, because each shard's scrub error lasted until its next step, and the scrub pauses for 64 s after an object of 32 MiB.
Now the first shard that failed is retried every 5 s despite that pause, and its success clears the others' errors. Its bytes still lengthen the pause.

A restart forgot corruption marks. Now a shard stores their list, and its next start verifies those files again. Loading the marks themselves was rejected: a file that the operator has put back would stay corrupt.

**Tests.** `unreachable_majority_is_unavailable_only_if_no_block_completes`, the exit code check in `audit_reachable_nodes`, and the three former expected failures in `test_status.py`.
`scrub_error_ends_with_the_outage_although_objects_are_large` and `corruption_is_reported_after_a_restart_until_the_file_is_intact` failed without their fixes.

**Cost.** Scripts that run `audit` beside a stopped node get the exit code 4. The start after a corruption reads the affected files.
