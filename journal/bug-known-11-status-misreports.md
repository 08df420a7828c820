# known-11: `status` and `audit` misreport

Status: not reached

**Found in** the documents and the code. **Promise:** O6, O7, O10.

**How it shows.** Nodes are unreachable for the command, or have no quorum: `status` says `unavailable` while the ledger commits, or shows block 0, and `audit` passes without those nodes.

**Suspected cause,** from reading the code. `ClusterHealth::assess_samples` (`crates/cli/src/health.rs`) counts a node that it cannot reach as down, and takes the block from the nodes' last cut, which a node without a quorum lacks. `AuditReport::ok` (`crates/client/src/audit.rs`) ignores `unreachable_nodes`.

**Test.** [`test_status_is_not_unavailable_while_the_ledger_commits`](../tests/known_bugs/test_status.py), [`test_status_without_a_quorum_does_not_show_block_0`](../tests/known_bugs/test_status.py), [`test_audit_does_not_pass_without_a_node`](../tests/known_bugs/test_status.py), all expected failures. Two further symptoms have no test: an archive error stays for a minute after the outage (`crates/node/src/archive/errors.rs`), and a restart forgets corruption marks.
