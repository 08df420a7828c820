# connectors-1: A SQLite index that is restored from a snapshot gives wrong balances with status 200

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** X8, X2, X5.

**How it showed.** A SQLite index is restored from a snapshot while its `-wal` file remains: it gives wrong balances with status 200.

**Cause.** The old `index.sqlite-wal` is applied to the snapshot. That log has only the pages written since the last checkpoint. The last page of `blocks` is
among them, so the indexer's checkpoint looks current, while the other pages of `entries` are those of the snapshot.

- `crates/cli/src/commands/mod.rs`, `execute_command`, ends with `runtime.shutdown_background()`, and nothing closes the store before that. So
  a clean stop often leaves `-wal` behind, which a closed SQLite database does not. Other stops remove it, so an operator's procedure can pass a rehearsal.
  No document says that `-wal` and `-shm` must be removed.
- `crates/indexer/src/store/sqlite.rs`, `load_checkpoint`, sees a new inode, and calls `OpenFile::open` while the previous inode's `-wal` and `-shm`
  still have their names.
- `check_checkpoint` compares only the last row of `blocks`, and `SQLITE_CORRUPT` from a query causes no rebuild.

**Fix.** Each block has a checksum from the feed, which an audit compares with all stored rows; see [index-integrity.md](index-integrity.md#checksums-040), also for the cost. A corrupt file is rebuilt, and a new file gets no old log.

**Test.** [`test_sqlite_index_restored_from_a_snapshot_gives_correct_balances`](../tests/system/test_index.py).
Also `indexer::lost_rows_are_indexed_again`.

**Scripts.** The script fails on be566a7, and passes with the fix (one run each). So does `--while-running`. `--remove-wal` passes on both.

**Without the fix.** On be566a7, the Python test gets a balance of 0 instead of 104 with status 200, and the Rust test fails too.
