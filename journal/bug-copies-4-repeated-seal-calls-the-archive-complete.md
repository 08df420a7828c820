# copies-4: A repeated `backup seal` calls a broken archive complete

Status: fixed

**Found by** the tester `copies` of 0.6.0, a model, and 0.5.0 has the same message.

**How it showed.** An object was lost after the seal. The repeated command said that the archive "has all of its outcomes", although `backup verify` found no restorable block.

**Cause.** For a ledger that has ended, the command checks nothing, but printed the same text.

**Fix.** It then says that it has not checked the archive, and names `backup verify`. Both texts advise keeping the data directories until the restore has succeeded. The JSON result makes no such statement, and is unchanged.

**Test.** `seal_under_load_and_a_restore_into_other_shards_lose_nothing` fails without the fix.
