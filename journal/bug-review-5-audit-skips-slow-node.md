# review-5: `audit` skips a node that is slow for 2 s, whatever `--timeout` is

Status: fixed

**Found by** the developer `review`, a model, as the reason why `assert_audit_passes` repeated its audit. **Promise:** O10.

**How it showed.** A running node is briefly silent, or behind. `audit` does not check it, and since [known-11](bug-known-11-status-misreports.md) exits with 4.

**Cause.** A replica that does not pin the block within 2 s is left out. That suits a scan, which needs only one replica.

**Fix.** After an incomplete audit without a problem, the command waits up to `--timeout` until the unchecked nodes serve, and audits again. It does not wait for a node
that refuses connections. `Client::audit` is unchanged.

**Runs.** With a node paused for 12 s, the old command exited with 4 after 6 s, and the new one with 0 after 12 s. Beside a killed node it took 0.3 s.

**Tests.** `audit_waits_for_a_paused_node_until_its_timeout`. Both helpers named `assert_audit_passes` now run the command once.

**Cost.** Beside a paused or partitioned node, `audit` takes its whole timeout before it exits with 4.

**Without the fix.** The test fails on be566a7.
