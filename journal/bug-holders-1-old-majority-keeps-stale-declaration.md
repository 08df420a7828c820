# holders-1: Two old disks keep a stale loss declaration in effect

Status: fixed

**Found by** the tester `holders`, a model. **Promises:** B2, F2, E4. It remained after the fix of [tokens-1](bug-tokens-1-loss-declaration-outlives-outage.md).

**How it showed.** As in tokens-1, but two of five voters returned with disks from before the first recovery, and the declaration's holder could not reach the one current voter.
A confirmed mint and a revocation were lost, in three of three runs.

**Cause.** Only the holder checked whether its outage had ended, and all the logs that it saw were old.

**Fix.** The coordinator also ignores the declarations of a node that has followed an older generation than another node with a log.

**Failed attempt.** Comparing the newer of the holder's log and its marker still lost the mint in two of two runs, probably because the holder had stored the new generation's log.

**Tests.** `declaration_of_a_node_that_missed_a_generation_is_ignored` fails without the comparison. The tester's script passes in two of two runs.

**Cost.** A new declaration had no effect at a node that had missed a recovery. The fix of [forgery-1](bug-forgery-1-new-loss-declaration-is-ignored.md) keeps this rule only for nodes of 0.3.0.
