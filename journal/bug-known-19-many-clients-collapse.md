# known-19: Many Rust clients collapse the cluster

Status: not reached

**Found in** [many-clients.md](many-clients.md). **Promise:** F17.

**How it shows.** 500 Rust clients use one-core nodes: p99 latency reaches 8 to 10 s at a rate that fewer clients sustain. Gateways avoid this.

**Suspected cause,** from reading the code. Each connection gets `MIN_CREDIT` whatever the limit (`crates/node/src/ingest/credits.rs`, `divide_credits`), and starts with `INITIAL_CREDIT` (`crates/client/src/core/credit.rs`).
For 500 clients with two nodes each, that is 320,000 payments/s, and a first burst of up to 1M. Frames cost CPU time that the admission cost omits.
Once the cut window closes, steps 2 to 4 of known-18 follow, and each failover adds connections.

**Test.** [`test_500_clients_keep_the_latency_of_few`](../tests/known_bugs/test_overload.py), an expected failure.
