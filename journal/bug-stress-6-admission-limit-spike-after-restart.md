# stress-6: With a short block interval, the admission limit jumps to many times the capacity

Status: not reached

**Found by** the tester `stress`, a model acting as a tester. **Promise:** F17.

**How it shows.** A loaded cluster with 10 ms blocks restarts: the admission limit jumps to many times the capacity.

**Suspected cause,** from reading the code. `AdmissionController::update_limit` (`crates/sequencer/src/admission.rs`) raises the capacity at once to `admitted_cost / latency / 3` of one sample. The latency's floor is `block_interval / 32`,
or 0.3 ms, although a backlog has stretched the blocks to 200 ms. `merge_loads` sums the costs of different blocks and takes the median of their latencies, so a large block's cost can meet an empty block's latency.
`SequencerView::get_block_age` also returns zero for a cut that the feed has dropped. `measure_capacity` keeps the value until two samples exceed the target latency.

**Test.** [`test_admission_limit_with_short_blocks_stays_near_the_capacity`](../tests/known_bugs/test_overload.py), an expected failure.
