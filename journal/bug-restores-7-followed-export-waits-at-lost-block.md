# restores-7: `export payments --follow` waits forever at a lost block

Status: fixed

**Found by** the `attacker-tools` tester, a model acting as a tester, from reading. No release has it: the fix of [callers-3](bug-callers-3-follow-exits-in-outage.md) caused it.

**How it showed.** With a history object lost, the export only printed "keeps waiting" at each timeout, and saved no later payment.

**Cause.** A replica that cannot read a block answers that it is unavailable, so the client times out. The export took each timeout for an outage.

**Fix.** After a timeout, the export reads the current block, its next block, and the current block again. If only the second read times out, it exits with 1, and names the block.

**Test.** `followed_export_fails_at_a_lost_block` (`cli`), which fails without the fix. `follower_outlasts_an_outage` still passes.

**Cost.** The error takes two timeouts. An export that needs archived blocks also exits while only the archive is unreachable, as in 0.3.0, because the client cannot tell that from a loss.
