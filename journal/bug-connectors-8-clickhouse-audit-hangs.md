# connectors-8: One lost ClickHouse reply during an audit stops the indexer for up to an hour

Status: not reached

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** X8.

**How it shows.** A ClickHouse reply is lost during an audit: the indexer stops for up to an hour.

**Suspected cause,** from reading the code. `crates/indexer/src/store/clickhouse/mod.rs` gives every statement of an audit `AUDIT_REQUEST_TIMEOUT`, which is 3,600 s. `Database::new` (`database.rs`) enables no
TCP keepalive; `ss -o` shows a keepalive timer on the indexer's other connections, but not on these. So nothing detects a dead peer.

**Test.** [`test_indexer_recovers_from_a_lost_reply_during_an_audit`](../tests/known_bugs/test_index.py), an expected failure.
