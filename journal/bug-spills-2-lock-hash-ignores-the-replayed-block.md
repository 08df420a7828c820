# spills-2: A repeat with fewer files has an equal hash, and unlocks a ledger without floors

Status: fixed

**Found by** the tester `spills`, a model acting as a tester. **Promise:** B3, K9.

**How it showed.** Two lost ledgers had the same payments. A replay of both feeds was killed during a suspension, and repeated with the first only. It unlocked the ledger, and an account with the floor -5 paid 1,000,000. It is known-8 by another route.

**Cause.** The lock's hash has the first block of each ID, but a suspension is derived from the last. The release of the lock relied on that hash alone.

**Fix.** Before a replay plans, it reads the ledger's own updates since the start of the open suspension period. If one of them starts a suspension that is still in effect and that the files do not explain, it submits nothing.

**Rejected.** A stricter hash would be the third patch to it, and would refuse more repeats that are correct ([replays-3](bug-replays-3-advised-repeat-cannot-unlock.md)).

**Tests.** `repeat_with_an_equal_hash_must_know_every_open_suspension`. The script passes.

**Cost.** A repeat reads the feed of the interrupted run. If those blocks are declared lost, it fails, and another block must be restored.

**Without the fix.** The test's repeat with fewer files succeeds.
