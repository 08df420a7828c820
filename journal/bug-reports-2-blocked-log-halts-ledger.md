# reports-2: A blocked stderr on the leader halts the ledger when another node restarts

Status: fixed

**Found by** the tester `reports`, a model acting as a tester. **Promise:** O7, B13, F1.

**How it shows.** The leader's stderr blocks, and another node restarts: the ledger halts.

**Cause.** `initialize_logging` (`crates/cli/src/output.rs`) uses `with_writer(io::stderr)`, a blocking write on the calling thread.
A peer's stop makes the node log, for example in `dial_on_demand` (`crates/server/src/peers/link.rs`). Below
`MIN_NETWORK_POOL_CORE_COUNT` (3, `crates/server/src/startup.rs`), that task shares the event loop's thread.
`create_liveness_router` (`crates/server/src/monitoring.rs`) does not check the event loop.

**Fix.** Nodes, gateways and indexers log through a bounded queue (`tracing-appender`), and drop lines while it is full. At an exit or a panic, they write the queue, but end after 5 s in any case. `/livez` is unchanged: a slow disk must not cause a restart.

**Tests.** `node_serves_and_stops_while_its_stderr_is_blocked`. The script fails on be566a7 and passes now.

**Cost.** SIGKILL loses the lines that are still queued.

**Without the fix.** On be566a7, the test's nodes do not all serve within 120 s.
