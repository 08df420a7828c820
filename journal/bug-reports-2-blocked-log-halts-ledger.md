# reports-2: A blocked stderr on the leader halts the ledger when another node restarts

Status: not reached

**Found by** the tester `reports`, a model acting as a tester. **Promise:** O7, B13, F1.

**How it shows.** The leader's stderr blocks, and another node restarts: the ledger halts.

**Suspected cause,** from reading the code. `initialize_logging` (`crates/cli/src/output.rs`) uses `with_writer(io::stderr)`, a blocking write on the calling thread.
A peer's stop makes the node log, for example in `dial_on_demand` (`crates/server/src/peers/link.rs`). Below
`MIN_NETWORK_POOL_CORE_COUNT` (3, `crates/server/src/startup.rs`), that task shares the event loop's thread.
`create_liveness_router` (`crates/server/src/monitoring.rs`) does not check the event loop.

**Test.** [`test_blocked_stderr_on_the_leader_does_not_halt_the_ledger`](../tests/known_bugs/test_deployment.py), an expected failure.
