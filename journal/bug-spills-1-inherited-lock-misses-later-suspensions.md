# spills-1: An inherited replay lock does not cover later rows, so a repeat unlocks a ledger without floors

Status: fixed

**Found by** the tester `spills`, a model acting as a tester. **Promise:** B3, K9.

**How it showed.** A ledger was restored within a replay. A replay with a later feed too was killed during a new suspension, and repeated without that feed. Five accounts kept no floor. No release has it: the fix of replays-3 caused it.

**Cause.** That fix accepted more rows than the lock's hash covers, and kept the hash.

**Fix.** That of [spills-2](bug-spills-2-lock-hash-ignores-the-replayed-block.md): the ledger itself shows which suspensions are open.

**Tests.** That bug's test covers the check. The script passes, also with `--restore`.

**Cost.** As for spills-2.
