# stress-4: When the disks are the bottleneck, the admission limit rises

Status: not reached

**Found by** the tester `stress`, a model acting as a tester. **Promise:** F17.

**How it shows.** The disks are the bottleneck: the admission limit rises, and commits stop for seconds.

**Suspected cause,** from reading the code. `Node::measure_load` (`crates/node/src/node.rs`) ends a block's service time when the block is executed, not when it is durable. So `AdmissionController::measure_capacity`
(`crates/sequencer/src/admission.rs`) sees only the CPU, and each stall's large block raises the capacity. The window in `Credits::handle_interval` is seven times that limit, and grows with it.
Once no cut has come for `feed_timeout`, every node reports `Lagging` (`crates/node/src/replica/service.rs`, `can_report`). Clients resend their batches, and the copies are logged too.

**Test.** [`test_overloaded_disks_do_not_stop_commits`](../tests/known_bugs/test_overload.py), an expected failure.
