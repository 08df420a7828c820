# connectors-6: `export balances` fails on a healthy cluster if its reader takes more than 1,500 blocks

Status: not reached

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** I10.

**How it shows.** The reader of `export balances` takes over 1,500 blocks: the export fails on a healthy cluster.

**Suspected cause,** from reading the code. `crates/node/src/replica/shard/pins.rs`, `expire_pins`, drops a pin after `max_pin_block_count` (1,500 in `limits.rs`), although the client renews it.
`AccountScan::next_page` (`crates/client/src/scan.rs`) starts a shard only when the reader has consumed earlier ones. `scan_shard` then retries `BlockTooOld`
for the whole timeout, and reports `ShardUnavailable`.

**Test.** [`test_export_of_balances_outlasts_a_slow_reader`](../tests/known_bugs/test_export.py), an expected failure.
