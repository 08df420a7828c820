# connectors-8: One lost ClickHouse reply during an audit stops the indexer for up to an hour

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** X8.

**How it showed.** A ClickHouse reply is lost during an audit: the indexer stops for up to an hour.

**Cause.** `crates/indexer/src/store/clickhouse/mod.rs` gives every statement of an audit `AUDIT_REQUEST_TIMEOUT`, which is 3,600 s. `Database::new` (`database.rs`) enables no
TCP keepalive; `ss -o` shows a keepalive timer on the indexer's other connections, but not on these. So nothing detects a dead peer.

**Fix.** An audit's statements have the usual timeout of 120 s. That of a hashing query grows to four times the slowest earlier attempt, so a large store's first audit may repeat a query.

**Test.** [`test_indexer_recovers_from_a_lost_reply_during_an_audit`](../tests/system/test_index.py).
Also `long_query_without_a_reply_times_out_and_gets_a_longer_retry`.

**Scripts.** The script fails on be566a7. With the fix, reads resume 123 s after the lost reply (one run each).

**Without the fix.** With a timeout of 3,600 s, the unit test was still waiting after 100 s.
