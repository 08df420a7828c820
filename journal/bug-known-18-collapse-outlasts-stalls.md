# known-18: A collapse outlasts repeated stalls

Status: not reached

**Found in** [simulator.md](simulator.md). **Promise:** B13, F17.

**How it shows.** Nodes stall repeatedly near capacity: a congestion collapse outlasts the stalls, with no commit for up to 27 s in simulation.

**Suspected cause,** from reading the code.

1. The stalls raise the admission limit. In one run it went from 0.33M to 1.97M payments/s per node, for a cluster capacity of 0.52M/s.
   In `AdmissionController::update_limit` (`crates/sequencer/src/admission.rs`), one sample can raise the capacity, and `merge_loads` combines the costs and latencies of different blocks.
2. The clients' backlog is admitted, blocks take seconds, and the cut window closes. After 1.4 s without a cut, `can_report` (`crates/node/src/replica/service.rs`) makes every node `Lagging`.
3. `update_limit` runs only at a cut, and discards lagging reports. The limit stayed at exactly the same value for all 30 s.
4. Clients take `Lagging` for a node failure, and resend to a sibling without the retry budget (`crates/client/src/core/dispatcher.rs`, `resend_if_lost`, `is_failover`).
   The first copies are still pending, so both are logged and executed. Replays were about as frequent as commits.

**Test.** [`test_commit_rate_recovers_after_repeated_stalls`](../tests/known_bugs/test_overload.py), an expected failure.
