# connectors-6: `export balances` fails on a healthy cluster if its reader takes more than 1,500 blocks

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** I10.

**How it shows.** The reader of `export balances` takes over 1,500 blocks: the export fails on a healthy cluster.

**Cause.** `crates/node/src/replica/shard/pins.rs`, `expire_pins`, drops a pin after `max_pin_block_count` (1,500 in `limits.rs`), although the client renews it.
`AccountScan::next_page` (`crates/client/src/scan.rs`) starts a shard only when the reader has consumed earlier ones. `scan_shard` then retries `BlockTooOld`
for the whole timeout, and reports `ShardUnavailable`.

**Fix.** Unless stdout is a file, the export scans into a buffer first, so the reader's speed does not matter. A pin lasts at least 5 minutes at any block interval. It keeps a limit, because it holds memory on every replica. A Rust scan that exceeds it fails at once with `BlockTooOld`, and the manual states it.

**Tests.** `balances_in_a_pipe_do_not_depend_on_the_cluster_while_they_are_read`. The script fails on be566a7 and passes now.

**Cost.** An export of over 64 MiB into a pipe needs that much space in `TMPDIR`. With short blocks, a pin can hold more memory than before.

**Without the fix.** On be566a7, the test's export fails after 9,942 of 49,999 rows.
