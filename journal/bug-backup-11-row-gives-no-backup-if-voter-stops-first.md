# backup-11: A whole row gives no backup if its `sequencer_only` voter stopped first

Status: not reached

**Found by** the tester `backup`, a model acting as a tester. **Promise:** K10.

**How it shows.** A row's `sequencer_only` voter stops before its other node: the row's directories give no backup.

**Suspected cause,** from reading the code. `back_up_directories` (`crates/backup/src/offline.rs`) requires `block <= log_end.last_block`, instead of ending at the smaller one.

**Test.** [`test_row_gives_a_backup_if_its_voter_stopped_first`](../tests/known_bugs/test_backup.py), an expected failure.
