# backup-2: A restore gives a wrong supply, so that `audit` fails on the new ledger

Status: not reached

**Found by** the tester `backup`, a model acting as a tester. **Promise:** K4, K6, K10, L3, O10.

**How it shows.** A ledger that changed its shard count is restored again, and a shard has no checkpoint: the supply is wrong, so `audit` fails on the new ledger.

**Suspected cause,** from reading the code. `Replay::find_supply_target` (`crates/executor`) gives the whole supply of a source shard to its first overlapping target. From then on, a shard's
supply is not the sum of the mints and burns in its own history; only the total is right. In a later restore, `Replay::load_checkpoint` takes the supply
of some shards from their checkpoints, while `Replay::apply_body` computes that of the shards without a checkpoint from their history.
`Plan::new` (`crates/backup/src/plan.rs`) accepts checkpoint block 0 although it precedes `replay_start_block`. Neither `finish_replay` nor
`verify_backup` compares the supply with the balances.

**Test.** [`test_restore_without_a_checkpoint_keeps_the_supply`](../tests/known_bugs/test_backup.py), an expected failure.
