# safety-11: A trial restore of an earlier block becomes the default of later restores

Status: fixed

**Found by** the tester `safety`, a model, in 0.4.0.

**How it showed.** A restore with `--to-block` used the same archive, decided nothing, and was stopped. The next restore chose that ledger, and had the balance 100 instead of 1,000, in three of three runs.

**Cause.** A successor superseded its origin. The archive cannot tell a trial from an intended rollback.

**Fix.** An archive with several ledgers needs `--lineage`. That deletes the rules for the choice, and costs one more option after each restore into the same archive.

**Test.** `trial_restore_of_an_earlier_block_does_not_become_the_default`.
