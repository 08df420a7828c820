# known-15: Near capacity, an emptied node recovers slowly

Status: not reached

**Found in** [archive.md](archive.md). **Promise:** F2, F12.

**How it shows.** A node's disk is emptied near capacity: it stays unready for minutes; one was never seen ready in four.

**Suspected cause,** from reading the code. Near capacity, blocks take over 150 ms (`Replica::is_execution_slow`), so `SnapshotThrottle::start_interval` (`crates/node/src/throttle.rs`) falls to its floor: the rate of the sender's log.
History grows at 1 to 1.5 times that rate, and there are two senders. The transfer thus takes 0.5 to 0.75 times as long as it took to write the history. The measured ratio was about 0.73.
By that ratio, an hour of history takes 45 minutes.

**Test.** [`test_emptied_node_becomes_ready_near_capacity`](../tests/known_bugs/test_overload.py), an expected failure. It shows a node that is not ready after 60 s.
