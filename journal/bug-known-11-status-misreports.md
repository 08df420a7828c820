# known-11: `status` and `audit` misreport

Status: partly fixed

**Found in** the documents and the code. **Promise:** O6, O7, O10.

**How it shows.** Nodes are unreachable for the command, or have no quorum: `status` says `unavailable` while the ledger commits, or shows block 0, and `audit` passes without those nodes.

**Cause.** `ClusterHealth::assess_samples` (`crates/cli/src/health.rs`) counts a node that it cannot reach as down, and takes the block from the nodes' last cut, which a node without a quorum lacks. `AuditReport::ok` (`crates/client/src/audit.rs`) ignores `unreachable_nodes`.

**Fix.** If a majority is unreachable but some node serves, `status` takes a second sample, and is `degraded` if a newer block has become durable. Without a quorum it shows the newest stored block. `audit` says that it is incomplete, and exits with 4, if it could not check a node.

**Open.** An archive error can stay for a minute after the outage (`crates/node/src/archive/errors.rs`), and a restart forgets corruption marks.

**Tests.** `unreachable_majority_is_unavailable_only_if_no_block_completes`, the exit code check in `audit_reachable_nodes`, and the three former expected failures in `test_status.py`.

**Cost.** Scripts that run `audit` beside a stopped node get the exit code 4.
